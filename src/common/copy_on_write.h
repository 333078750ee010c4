#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <utility>
#include <vector>

#include "common/mutex.h"

namespace rackfs {

// A sequence of pages of which a point-in-time capture costs one pointer copy per page. The first
// change of a page after a capture copies that page.
//
// Thread ownership: one thread. A capture is immutable and may be read on any thread.
template <typename Page>
class CopyOnWritePages {
 public:
  using Capture = std::vector<std::shared_ptr<const Page>>;

  explicit CopyOnWritePages(size_t page_count = 0) {
    while (GetPageCount() < page_count) AddPage();
  }

  size_t GetPageCount() const { return pages_.size(); }

  void AddPage() {
    pages_.push_back(std::make_shared<Page>());
    is_captured_.push_back(false);
  }

  const Page& GetPage(size_t index) const { return *pages_[index]; }

  // Invalidates earlier references to the page.
  Page& GetMutablePage(size_t index) {
    if (is_captured_[index]) {
      pages_[index] = std::make_shared<Page>(*pages_[index]);
      is_captured_[index] = false;
    }
    return *pages_[index];
  }

  Capture CapturePages() {
    is_captured_.assign(pages_.size(), true);
    return {pages_.begin(), pages_.end()};
  }

 private:
  std::vector<std::shared_ptr<Page>> pages_;
  std::vector<bool> is_captured_;
};

// A growable array of which a point-in-time capture copies one raw pointer per page. Pages have no
// reference counts, so they can be small. The first change of a page while a capture exists copies
// that page. Elements beyond the size are value-initialized.
//
// Thread ownership: one thread. A capture is immutable, may be read and destroyed on any thread,
// and may outlive the array.
template <typename T, size_t kPageSize>
class CopyOnWriteArray {
  using Page = std::array<T, kPageSize>;
  using Pages = std::vector<std::unique_ptr<Page>>;

  // Owns every page that the array or a capture refers to.
  struct Storage {
    // Only the thread of the array accesses these while the array exists.
    Pages pages;
    Mutex mutex;
    size_t capture_count ABSL_GUARDED_BY(mutex) = 0;
    Pages replaced_pages ABSL_GUARDED_BY(mutex);
  };

  // Keeps the pages of a capture. The last one frees the replaced pages, on its own thread.
  class Pin {
   public:
    explicit Pin(std::shared_ptr<Storage> storage) : storage_(std::move(storage)) {
      const MutexLock lock(storage_->mutex);
      ++storage_->capture_count;
    }
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() {
      Pages unused_pages;
      const MutexLock lock(storage_->mutex);
      if (--storage_->capture_count == 0) unused_pages.swap(storage_->replaced_pages);
    }

   private:
    const std::shared_ptr<Storage> storage_;
  };

 public:
  struct Capture {
    const T& operator[](size_t index) const {
      return (*pages[index / kPageSize])[index % kPageSize];
    }

    std::vector<const Page*> pages;
    size_t size = 0;
    std::shared_ptr<const Pin> pin;
  };

  CopyOnWriteArray() = default;
  CopyOnWriteArray(const CopyOnWriteArray&) = delete;
  CopyOnWriteArray& operator=(const CopyOnWriteArray&) = delete;

  size_t GetSize() const { return size_; }

  // Appends a value-initialized element and returns its index.
  size_t AddElement() {
    if (size_ % kPageSize == 0) storage_->pages.push_back(std::make_unique<Page>());
    return size_++;
  }

  const T& operator[](size_t index) const {
    return (*storage_->pages[index / kPageSize])[index % kPageSize];
  }

  // Invalidates earlier references to elements of the same page.
  T& GetMutable(size_t index) {
    const size_t page_index = index / kPageSize;
    if (page_index < is_captured_.size() && is_captured_[page_index]) ReplacePage(page_index);
    return (*storage_->pages[page_index])[index % kPageSize];
  }

  Capture CaptureElements() {
    is_captured_.assign(storage_->pages.size(), true);
    Capture capture{.size = size_, .pin = std::make_shared<Pin>(storage_)};
    capture.pages.reserve(storage_->pages.size());
    for (const std::unique_ptr<Page>& page : storage_->pages) capture.pages.push_back(page.get());
    return capture;
  }

 private:
  void ReplacePage(size_t page_index) {
    const MutexLock lock(storage_->mutex);
    if (storage_->capture_count == 0) {
      is_captured_.clear();
      return;
    }
    std::unique_ptr<Page>& page = storage_->pages[page_index];
    storage_->replaced_pages.push_back(std::exchange(page, std::make_unique<Page>(*page)));
    is_captured_[page_index] = false;
  }

  const std::shared_ptr<Storage> storage_ = std::make_shared<Storage>();
  // Pages beyond its size are not captured.
  std::vector<bool> is_captured_;
  size_t size_ = 0;
};

}  // namespace rackfs
