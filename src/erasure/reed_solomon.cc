#include "erasure/reed_solomon.h"

#include <algorithm>

#include <isa-l/erasure_code.h>

#include "common/check.h"
#include "common/status.h"

namespace rackfs {
namespace {

// The size of the multiplication table that ec_init_tables() builds for one coefficient.
constexpr size_t kTableBytes = 32;

uint8_t* GetBytes(const Buffer& buffer) { return reinterpret_cast<uint8_t*>(buffer.data()); }

// Returns one buffer of `length` bytes for each row of `coefficients`.
std::vector<Buffer> MultiplyBuffers(std::vector<uint8_t> coefficients,
                                    std::span<const Buffer> inputs, size_t length) {
  const auto input_count = static_cast<int>(inputs.size());
  const auto output_count = static_cast<int>(coefficients.size() / inputs.size());
  std::vector<uint8_t> tables(coefficients.size() * kTableBytes);
  ec_init_tables(input_count, output_count, coefficients.data(), tables.data());
  std::vector<Buffer> outputs(output_count);
  std::vector<uint8_t*> output_bytes;
  for (Buffer& output : outputs) {
    output = Buffer::AllocateZeroed(length);
    output_bytes.push_back(GetBytes(output));
  }
  // Zeros add nothing to the sum, so a short input needs no padding.
  for (int index = 0; index < input_count && output_count > 0; ++index) {
    if (inputs[index].empty()) continue;
    ec_encode_data_update(static_cast<int>(inputs[index].size()), input_count, output_count, index,
                          tables.data(), GetBytes(inputs[index]), output_bytes.data());
  }
  return outputs;
}

}  // namespace

absl::StatusOr<ReedSolomonCode> ReedSolomonCode::Create(Shape shape) {
  const auto [column_count, data_count, parity_count] = shape;
  if (data_count == 0 || parity_count == 0 || data_count > column_count ||
      column_count >= kMaxPositionCount || parity_count > kMaxPositionCount - column_count) {
    return absl::InvalidArgumentError(absl::StrFormat(
        "invalid Reed-Solomon code: data_position_count=%d data_count=%d parity_count=%d",
        column_count, data_count, parity_count));
  }
  // Unlike gf_gen_rs_matrix(), this makes every choice of `column_count` rows invertible.
  const size_t row_count = column_count + parity_count;
  Matrix matrix(row_count * column_count);
  gf_gen_cauchy1_matrix(matrix.data(), static_cast<int>(row_count), static_cast<int>(column_count));
  Matrix generator;
  for (size_t row = 0; row < row_count; ++row) {
    if (row >= data_count && row < column_count) continue;
    std::copy_n(&matrix[row * column_count], data_count, std::back_inserter(generator));
  }
  return ReedSolomonCode(data_count, std::move(generator));
}

absl::StatusOr<std::vector<Buffer>> ReedSolomonCode::ComputeMembers(
    const MemberBuffers& members, std::span<const size_t> output_indexes, size_t length) const {
  RACKFS_CHECK(members.size() == GetMemberCount());
  std::vector<size_t> known_indexes;
  std::vector<Buffer> known_buffers;
  for (size_t index = 0; index < members.size(); ++index) {
    const std::optional<Buffer>& member = members[index];
    if (!member) continue;
    RACKFS_CHECK(member->size() <= length);
    known_indexes.push_back(index);
    known_buffers.push_back(*member);
  }
  if (known_indexes.size() < data_count_) {
    return absl::DataLossError(
        absl::StrFormat("too few members to decode: known_count=%d required_count=%d",
                        known_indexes.size(), data_count_));
  }
  std::vector<size_t> computed_indexes(output_indexes.begin(), output_indexes.end());
  std::ranges::copy(std::span(known_indexes).subspan(data_count_),
                    std::back_inserter(computed_indexes));
  ASSIGN_OR_RETURN(
      Matrix coefficients,
      ComputeCoefficients(std::span(known_indexes).first(data_count_), computed_indexes));
  std::vector<Buffer> outputs =
      MultiplyBuffers(std::move(coefficients), std::span(known_buffers).first(data_count_), length);
  for (size_t index = data_count_; index < known_buffers.size(); ++index) {
    const Buffer& expected = known_buffers[index];
    const Buffer& actual = outputs[output_indexes.size() + index - data_count_];
    if (!actual.GetView().starts_with(expected.GetView()) ||
        !IsZeroFilled(actual.Slice(expected.size()))) {
      return absl::DataLossError(absl::StrFormat(
          "stripe members are inconsistent: checked_member_index=%d", known_indexes[index]));
    }
  }
  outputs.resize(output_indexes.size());
  return outputs;
}

ReedSolomonCode::Matrix ReedSolomonCode::SelectRows(std::span<const size_t> member_indexes) const {
  Matrix rows;
  for (const size_t index : member_indexes) {
    RACKFS_CHECK(index < GetMemberCount());
    std::copy_n(&generator_[index * data_count_], data_count_, std::back_inserter(rows));
  }
  return rows;
}

absl::StatusOr<ReedSolomonCode::Matrix> ReedSolomonCode::ComputeCoefficients(
    std::span<const size_t> input_indexes, std::span<const size_t> output_indexes) const {
  Matrix output_rows = SelectRows(output_indexes);
  // The rows of the data members are the identity matrix.
  if (input_indexes.back() < data_count_) return output_rows;
  Matrix input_rows = SelectRows(input_indexes);
  Matrix inverse(input_rows.size());
  if (gf_invert_matrix(input_rows.data(), inverse.data(), static_cast<int>(data_count_)) != 0) {
    return absl::InternalError(
        absl::StrFormat("decoding matrix is singular: data_count=%d", data_count_));
  }
  Matrix product(output_rows.size());
  for (size_t row = 0; row < output_indexes.size(); ++row) {
    for (size_t term = 0; term < data_count_; ++term) {
      const uint8_t factor = output_rows[row * data_count_ + term];
      for (size_t column = 0; column < data_count_ && factor != 0; ++column) {
        product[row * data_count_ + column] ^= gf_mul(factor, inverse[term * data_count_ + column]);
      }
    }
  }
  return product;
}

bool IsZeroFilled(const Buffer& buffer) {
  return buffer.GetView().find_first_not_of('\0') == std::string_view::npos;
}

}  // namespace rackfs
