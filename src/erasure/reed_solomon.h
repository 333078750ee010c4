#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include <absl/status/statusor.h>

#include "rackfs/buffer.h"

namespace rackfs {

// The same range of every member of a stripe: the data members, and then the parity members. An
// unknown member is nullopt. A buffer that is shorter than the range is followed by zeros.
using MemberBuffers = std::vector<std::optional<Buffer>>;

// The systematic Reed-Solomon code of a stripe; docs/formats.md defines it. Performs no I/O.
//
// Thread ownership: immutable.
class ReedSolomonCode {
 public:
  // The number of elements of GF(2^8).
  static constexpr size_t kMaxPositionCount = 256;

  struct Shape {
    // k. The positions after the first `data_count` are zeros, and are not members.
    size_t data_position_count = 0;
    size_t data_count = 0;
    // m.
    size_t parity_count = 0;
  };

  // Returns InvalidArgument if no code has this shape.
  static absl::StatusOr<ReedSolomonCode> Create(Shape shape);

  size_t GetDataCount() const { return data_count_; }
  size_t GetMemberCount() const { return generator_.size() / data_count_; }

  // Returns `length` bytes of each member of `output_indexes`, computed from the first
  // GetDataCount() known `members`. Every further known member is computed too, and compared.
  //
  // Returns DataLoss if too few members are known or a comparison fails. One further member detects
  // any error that is confined to one member.
  absl::StatusOr<std::vector<Buffer>> ComputeMembers(const MemberBuffers& members,
                                                     std::span<const size_t> output_indexes,
                                                     size_t length) const;

 private:
  // Row-major, with `data_count_` columns.
  using Matrix = std::vector<uint8_t>;

  ReedSolomonCode(size_t data_count, Matrix generator)
      : data_count_(data_count), generator_(std::move(generator)) {}

  Matrix SelectRows(std::span<const size_t> member_indexes) const;
  // Returns the matrix that maps the members of the sorted `input_indexes` to `output_indexes`.
  absl::StatusOr<Matrix> ComputeCoefficients(std::span<const size_t> input_indexes,
                                             std::span<const size_t> output_indexes) const;

  size_t data_count_;
  // One row for each member.
  Matrix generator_;
};

// Returns true if every byte of `buffer` is zero.
bool IsZeroFilled(const Buffer& buffer);

}  // namespace rackfs
