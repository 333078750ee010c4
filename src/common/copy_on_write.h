#pragma once

#include <array>
#include <cstddef>
#include <memory>
#include <vector>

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

// A growable array on CopyOnWritePages. Elements beyond the size are value-initialized.
template <typename T, size_t kPageSize>
class CopyOnWriteArray {
 public:
  using Page = std::array<T, kPageSize>;

  struct Capture {
    const T& operator[](size_t index) const {
      return (*pages[index / kPageSize])[index % kPageSize];
    }

    CopyOnWritePages<Page>::Capture pages;
    size_t size = 0;
  };

  size_t GetSize() const { return size_; }

  // Appends a value-initialized element and returns its index.
  size_t AddElement() {
    if (size_ % kPageSize == 0) pages_.AddPage();
    return size_++;
  }

  const T& operator[](size_t index) const {
    return pages_.GetPage(index / kPageSize)[index % kPageSize];
  }

  // Invalidates earlier references to elements of the same page.
  T& GetMutable(size_t index) {
    return pages_.GetMutablePage(index / kPageSize)[index % kPageSize];
  }

  Capture CaptureElements() { return {pages_.CapturePages(), size_}; }

 private:
  CopyOnWritePages<Page> pages_;
  size_t size_ = 0;
};

}  // namespace rackfs
