// Serializes plain structs by reflection (Boost.PFR), for control messages and stored records.
//
// Supports numbers, enums, chrono types, strings, optionals, shared pointers, pairs, containers
// and aggregates of these. An aggregate is prefixed by its length. A reader ignores trailing fields
// that it does not know and keeps the defaults of missing ones, so a stored struct can gain fields
// at its end. Any other change needs a new format version.
#pragma once

#include <boost/pfr/core.hpp>

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>

#include "base/bytes.h"
#include "base/status.h"

namespace hivegraph {
namespace codec_internal {

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || requires { typename T::period; };
template <typename T>
concept String = std::is_same_v<T, std::string> || std::is_same_v<T, std::string_view>;
template <typename T>
concept Optional = std::is_same_v<T, std::optional<typename T::value_type>>;
template <typename T>
concept SharedPointer = std::is_same_v<T, std::shared_ptr<typename T::element_type>>;
template <typename T>
concept Pair = requires { typename T::first_type; };
template <typename T>
concept Container = requires { typename T::iterator; };
template <typename T>
concept Map = requires { typename T::mapped_type; };

}  // namespace codec_internal

template <typename T>
void append_encoded(ByteBuffer& output, const T& value) {
  using namespace codec_internal;
  if constexpr (Scalar<T>) {
    std::memcpy(output.extend(sizeof(T)), &value, sizeof(T));
  } else if constexpr (String<T>) {
    output.append_string(value);
  } else if constexpr (Optional<T> || SharedPointer<T>) {
    append_encoded(output, static_cast<bool>(value));
    if (value) append_encoded(output, *value);
  } else if constexpr (Pair<T>) {
    append_encoded(output, value.first);
    append_encoded(output, value.second);
  } else if constexpr (Container<T>) {
    output.append_value(static_cast<uint32_t>(value.size()));
    for (const auto& element : value) append_encoded(output, element);
  } else {
    output.append_value(uint32_t{0});
    const size_t start = output.size();
    boost::pfr::for_each_field(value, [&](const auto& field) { append_encoded(output, field); });
    store_value(output.data() + start - sizeof(uint32_t),
                static_cast<uint32_t>(output.size() - start));
  }
}

// A decoded std::string_view points into the input.
template <typename T>
void read_encoded(ByteReader& input, T& value) {
  using namespace codec_internal;
  if constexpr (std::is_same_v<T, bool>) {
    value = input.read_value<uint8_t>() != 0;
  } else if constexpr (Scalar<T>) {
    const std::string_view bytes = input.read_bytes(sizeof(T));
    store_bytes(reinterpret_cast<char*>(&value), bytes);
  } else if constexpr (String<T>) {
    value = input.read_string();
  } else if constexpr (Optional<T>) {
    value.reset();
    if (input.read_value<uint8_t>() != 0) read_encoded(input, value.emplace());
  } else if constexpr (SharedPointer<T>) {
    std::optional<std::remove_const_t<typename T::element_type>> element;
    read_encoded(input, element);
    value = element ? std::make_shared<typename T::element_type>(*std::move(element)) : nullptr;
  } else if constexpr (Pair<T>) {
    read_encoded(input, value.first);
    read_encoded(input, value.second);
  } else if constexpr (Container<T>) {
    value.clear();
    const auto read_element = [&](auto element) {
      read_encoded(input, element);
      value.insert(value.end(), std::move(element));
    };
    for (auto count = input.read_value<uint32_t>(); count > 0 && input.ok(); --count) {
      if constexpr (Map<T>) {
        read_element(std::pair<typename T::key_type, typename T::mapped_type>{});
      } else {
        read_element(typename T::value_type{});
      }
    }
  } else {
    ByteReader fields(input.read_string());
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (!fields.empty()) read_encoded(fields, field);
    });
    if (!fields.ok()) input.set_failed();
  }
}

template <typename T>
std::string encode(const T& value) {
  ByteBuffer output;
  append_encoded(output, value);
  return std::string(output.view());
}

// Returns Internal if `bytes` is not exactly one encoded value. Only a checksum can prove damage:
// this failure can also be a defect of the program, which every node would have at once.
template <typename T>
absl::StatusOr<T> decode(std::string_view bytes) {
  ByteReader input(bytes);
  T value{};
  read_encoded(input, value);
  if (!input.ok() || !input.empty()) {
    return absl::InternalError(fmt::format("malformed record of {} bytes", bytes.size()));
  }
  return value;
}

// For bytes that this program encoded and a checksum protected: a failure is a defect.
template <typename T>
T decode_trusted(std::string_view bytes) {
  absl::StatusOr<T> value = decode<T>(bytes);
  HIVEGRAPH_CHECK(value.ok(), "{}", value.status().ToString());
  return *std::move(value);
}

}  // namespace hivegraph
