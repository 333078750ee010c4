#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "common/check.h"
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

// A growable array with a two-level page table, of which a point-in-time capture copies only the
// upper level. Pages have no reference counts, so they can be small. The first change of a page
// while a capture exists copies that page and its table. Elements beyond the size are
// value-initialized.
//
// Thread ownership: one thread. While no capture has been made, several threads may call
// GetMutable() instead. A capture is immutable, may be read and destroyed on any thread, and may
// outlive the array.
template <typename T, size_t kPageSize>
class CopyOnWriteArray {
  static constexpr size_t kTableSize = 512;
  static constexpr size_t kTableElementCount = kTableSize * kPageSize;

  using Page = std::array<T, kPageSize>;

  struct Table {
    Page*& GetPage(size_t index) { return pages[index / kPageSize % kTableSize]; }
    T& GetElement(size_t index) const {
      return (*pages[index / kPageSize % kTableSize])[index % kPageSize];
    }

    // Owned if the table is in Storage::tables.
    std::array<Page*, kTableSize> pages = {};
    // Captures read neither of these. They refer to the table if its `version` is not the array's.
    uint64_t version = 0;
    std::bitset<kTableSize> is_page_captured;
  };

  struct ReplacedParts {
    std::vector<std::unique_ptr<Table>> tables;
    std::vector<std::unique_ptr<Page>> pages;
  };

  // Owns every table and page that the array or a capture refers to.
  struct Storage {
    ~Storage() {
      for (const std::unique_ptr<Table>& table : tables) {
        for (const Page* page : table->pages) delete page;
      }
    }

    // Only the thread of the array accesses these while the array exists.
    std::vector<std::unique_ptr<Table>> tables;
    Mutex mutex;
    size_t capture_count ABSL_GUARDED_BY(mutex) = 0;
    ReplacedParts replaced_parts ABSL_GUARDED_BY(mutex);
  };

  // Keeps the pages of a capture. The last one frees the replaced parts, on its own thread.
  class Pin {
   public:
    explicit Pin(std::shared_ptr<Storage> storage) : storage_(std::move(storage)) {
      const MutexLock lock(storage_->mutex);
      ++storage_->capture_count;
    }
    Pin(const Pin&) = delete;
    Pin& operator=(const Pin&) = delete;
    ~Pin() {
      ReplacedParts unused_parts;
      const MutexLock lock(storage_->mutex);
      if (--storage_->capture_count == 0) std::swap(unused_parts, storage_->replaced_parts);
    }

   private:
    const std::shared_ptr<Storage> storage_;
  };

 public:
  struct Capture {
    const T& operator[](size_t index) const {
      return tables[index / kTableElementCount]->GetElement(index);
    }

    std::vector<const Table*> tables;
    size_t size = 0;
    std::shared_ptr<const Pin> pin;
  };

  // The elements from `first_index` on, which any thread can build for AppendFragment().
  class Fragment {
   public:
    explicit Fragment(size_t first_index) : first_index_(first_index), end_index_(first_index) {}

    T& AddElement() {
      if (pages_.empty() || end_index_ % kPageSize == 0) pages_.push_back(std::make_unique<Page>());
      return (*pages_.back())[end_index_++ % kPageSize];
    }

   private:
    friend CopyOnWriteArray;

    size_t first_index_;
    size_t end_index_;
    std::vector<std::unique_ptr<Page>> pages_;
  };

  CopyOnWriteArray() = default;
  CopyOnWriteArray(const CopyOnWriteArray&) = delete;
  CopyOnWriteArray& operator=(const CopyOnWriteArray&) = delete;

  size_t GetSize() const { return size_; }

  // Appends a value-initialized element and returns its index.
  size_t AddElement() {
    if (size_ % kPageSize == 0) AddPage(std::make_unique<Page>());
    return size_++;
  }

  // `fragment` must start at GetSize(). Its pages become those of the array.
  void AppendFragment(Fragment fragment) {
    RACKFS_CHECK(fragment.first_index_ == size_);
    for (std::unique_ptr<Page>& page : fragment.pages_) {
      const size_t end_index = std::min((size_ / kPageSize + 1) * kPageSize, fragment.end_index_);
      if (size_ % kPageSize == 0) {
        AddPage(std::move(page));
        size_ = end_index;
        continue;
      }
      for (; size_ < end_index; ++size_) GetMutable(size_) = std::move((*page)[size_ % kPageSize]);
    }
  }

  const T& operator[](size_t index) const {
    return storage_->tables[index / kTableElementCount]->GetElement(index);
  }

  // Invalidates earlier references to elements of the same page.
  T& GetMutable(size_t index) {
    if (may_have_captures_) UnsharePage(index);
    return storage_->tables[index / kTableElementCount]->GetElement(index);
  }

  Capture CaptureElements() {
    ++version_;
    may_have_captures_ = true;
    Capture capture{.size = size_, .pin = std::make_shared<Pin>(storage_)};
    capture.tables.reserve(storage_->tables.size());
    for (const auto& table : storage_->tables) capture.tables.push_back(table.get());
    return capture;
  }

 private:
  // No capture reads the entry of the new page, so its table need not be copied.
  void AddPage(std::unique_ptr<Page> page) {
    if (size_ % kTableElementCount == 0) {
      storage_->tables.push_back(std::make_unique<Table>());
      storage_->tables.back()->version = version_;
    }
    storage_->tables.back()->GetPage(size_) = page.release();
  }

  void UnsharePage(size_t index) {
    std::unique_ptr<Table>& table = storage_->tables[index / kTableElementCount];
    const size_t page_index = index / kPageSize % kTableSize;
    if (table->version == version_ && !table->is_page_captured[page_index]) return;
    const MutexLock lock(storage_->mutex);
    may_have_captures_ = storage_->capture_count > 0;
    if (!may_have_captures_) return;
    ReplacedParts& replaced_parts = storage_->replaced_parts;
    if (table->version != version_) {
      replaced_parts.tables.push_back(std::exchange(table, std::make_unique<Table>(*table)));
      table->version = version_;
      table->is_page_captured.set();
    }
    Page*& page = table->pages[page_index];
    replaced_parts.pages.emplace_back(page);
    page = new Page(*page);
    table->is_page_captured[page_index] = false;
  }

  const std::shared_ptr<Storage> storage_ = std::make_shared<Storage>();
  size_t size_ = 0;
  // The number of captures so far.
  uint64_t version_ = 0;
  bool may_have_captures_ = false;
};

}  // namespace rackfs
