#include "paxos/core/memory_log.h"

#include <algorithm>
#include <array>
#include <string_view>
#include <vector>

#include <boost/endian/conversion.hpp>

#include "common/check.h"

namespace rackfs::paxos {
namespace {

constexpr size_t kPrefixBytes = 4;

struct EntryView {
  std::string_view bytes;
  bool is_control = false;
  Ballot ballot;
};

std::optional<std::vector<EntryView>> ParseEntries(const wire::LogSpan& span) {
  std::vector<EntryView> views;
  Ballot ballot = Decode(span.previous().ballot());
  for (std::string_view bytes = span.entries(); !bytes.empty();) {
    if (bytes.size() < kPrefixBytes) return std::nullopt;
    const uint32_t prefix =
        boost::endian::load_little_u32(reinterpret_cast<const unsigned char*>(bytes.data()));
    bytes.remove_prefix(kPrefixBytes);
    if (bytes.size() < prefix / 2) return std::nullopt;
    const std::string_view entry = bytes.substr(0, prefix / 2);
    bytes.remove_prefix(entry.size());
    const bool is_control = prefix % 2 == 1;
    if (is_control) {
      wire::ControlEntry control;
      if (!control.ParseFromArray(entry.data(), static_cast<int>(entry.size())))
        return std::nullopt;
      if (control.has_ballot()) ballot = Decode(control.ballot());
    }
    views.push_back({entry, is_control, ballot});
  }
  return views;
}

template <typename Value>
auto FindLatest(const std::map<LogIndex, Value>& changes, LogIndex index) {
  return std::prev(changes.upper_bound(index));
}

}  // namespace

LogEntry MakeControlEntry(const wire::ControlEntry& control) {
  return {.bytes = control.SerializeAsString(), .is_control = true};
}

LogPosition MemoryLog::GetPosition(LogIndex index) const {
  RACKFS_CHECK(index >= base_index_ && index <= GetLastIndex());
  return {FindLatest(ballots_, index)->second, index};
}

const Membership& MemoryLog::GetMembership(LogIndex index) const {
  RACKFS_CHECK(index >= base_index_);
  return FindLatest(memberships_, index)->second;
}

const LogEntry& MemoryLog::GetEntry(LogIndex index) const {
  RACKFS_CHECK(index > base_index_ && index <= GetLastIndex());
  return entries_[index - base_index_ - 1];
}

uint64_t MemoryLog::CountBytesAfter(LogIndex index) const {
  return end_offsets_.back() - end_offsets_[index - base_index_];
}

bool MemoryLog::Contains(LogPosition position) const {
  return position.index >= base_index_ && position.index <= GetLastIndex() &&
         GetPosition(position.index) == position;
}

LogIndex MemoryLog::Append(LogEntry entry) {
  const LogIndex index = GetLastIndex() + 1;
  if (entry.is_control) {
    wire::ControlEntry control;
    RACKFS_CHECK(control.ParseFromString(entry.bytes));
    if (control.has_ballot()) ballots_[index] = Decode(control.ballot());
    if (control.has_membership()) memberships_[index] = Decode(control.membership());
  }
  memory_bytes_ += entry.GetMemoryBytes();
  end_offsets_.push_back(end_offsets_.back() + kPrefixBytes + entry.bytes.size());
  entries_.push_back(std::move(entry));
  return index;
}

LogIndex MemoryLog::ReadSpan(LogIndex previous_index, size_t max_bytes, wire::LogSpan& span) const {
  *span.mutable_previous() = Encode(GetPosition(previous_index));
  std::string& bytes = *span.mutable_entries();
  bytes.reserve(std::min<uint64_t>(CountBytesAfter(previous_index), max_bytes));
  LogIndex index = previous_index;
  while (index < GetLastIndex() && bytes.size() < max_bytes) {
    const LogEntry& entry = GetEntry(++index);
    std::array<char, kPrefixBytes> prefix{};
    boost::endian::store_little_u32(reinterpret_cast<unsigned char*>(prefix.data()),
                                    entry.bytes.size() * 2 + (entry.is_control ? 1 : 0));
    bytes.append(prefix.data(), prefix.size()).append(entry.bytes);
  }
  return index;
}

std::optional<MemoryLog::MergeResult> MemoryLog::Merge(const wire::LogSpan& span,
                                                       LogIndex commit_index) {
  if (!Contains(Decode(span.previous()))) return std::nullopt;
  const std::optional<std::vector<EntryView>> views = ParseEntries(span);
  if (!views) return std::nullopt;

  LogIndex index = span.previous().index();
  auto view = views->begin();
  for (; view != views->end() && Contains({view->ballot, index + 1}); ++view) ++index;
  if (view == views->end()) return MergeResult{GetLastIndex(), index};
  if (index < commit_index) return std::nullopt;

  TruncateAfter(index);
  for (; view != views->end(); ++view) Append({std::string(view->bytes), view->is_control});
  return MergeResult{index, GetLastIndex()};
}

void MemoryLog::Reset(LogPosition base, Membership membership) {
  base_index_ = base.index;
  entries_.clear();
  end_offsets_ = {0};
  memory_bytes_ = 0;
  ballots_ = {{base.index, base.ballot}};
  memberships_ = {{base.index, std::move(membership)}};
}

void MemoryLog::PopFront() {
  memory_bytes_ -= entries_.front().GetMemoryBytes();
  const bool is_control = entries_.front().is_control;
  entries_.pop_front();
  end_offsets_.pop_front();
  ++base_index_;
  if (!is_control) return;
  ballots_.erase(ballots_.begin(), FindLatest(ballots_, base_index_));
  memberships_.erase(memberships_.begin(), FindLatest(memberships_, base_index_));
}

bool MemoryLog::AlignWithSnapshot(LogPosition position, const Membership& membership) {
  if (!Contains(position)) {
    Reset(position, membership);
    return false;
  }
  // A replayed log can begin after the entry that set its membership.
  memberships_[FindLatest(memberships_, position.index)->first] = membership;
  return true;
}

void MemoryLog::TruncateAfter(LogIndex index) {
  while (GetLastIndex() > index) {
    memory_bytes_ -= entries_.back().GetMemoryBytes();
    entries_.pop_back();
    end_offsets_.pop_back();
  }
  ballots_.erase(ballots_.upper_bound(index), ballots_.end());
  memberships_.erase(memberships_.upper_bound(index), memberships_.end());
}

}  // namespace rackfs::paxos
