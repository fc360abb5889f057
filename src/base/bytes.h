// Little-endian reading and writing of fixed-width values and byte strings.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstring>
#include <memory>
#include <string_view>
#include <type_traits>
#include <utility>

namespace hivegraph {

static_assert(std::endian::native == std::endian::little, "stored formats are little-endian");

// A type without padding, whose object representation can be stored or sent.
template <typename T>
concept FixedWidth = std::has_unique_object_representations_v<T>;

template <FixedWidth T>
T load_value(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof(T));
  return value;
}

// Returns the address that follows the stored value.
template <FixedWidth T>
char* store_value(char* destination, const T& value) {
  std::memcpy(destination, &value, sizeof(T));
  return destination + sizeof(T);
}

// Returns the address that follows the stored bytes.
inline char* store_bytes(char* destination, std::string_view bytes) {
  return std::copy(bytes.begin(), bytes.end(), destination);
}

template <FixedWidth T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(T)};
}

// A growable byte array that, unlike std::string, does not initialize new bytes.
class ByteBuffer {
 public:
  ByteBuffer() = default;
  ByteBuffer(ByteBuffer&& other) noexcept { *this = std::move(other); }
  ByteBuffer& operator=(ByteBuffer&& other) noexcept {
    data_ = std::move(other.data_);
    size_ = std::exchange(other.size_, 0);
    capacity_ = std::exchange(other.capacity_, 0);
    return *this;
  }

  char* data() { return data_.get(); }
  size_t size() const { return size_; }
  size_t capacity() const { return capacity_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data_.get(), size_}; }
  void clear() { size_ = 0; }

  void reserve(size_t capacity) {
    if (capacity <= capacity_) [[likely]]
      return;
    capacity_ = std::max({capacity, 2 * capacity_, size_t{64}});
    auto data = std::make_unique_for_overwrite<char[]>(capacity_);
    store_bytes(data.get(), view());
    data_ = std::move(data);
  }

  void resize(size_t size) {
    reserve(size);
    size_ = size;
  }

  // Appends `size_bytes` uninitialized bytes, whose address is valid until the buffer next grows.
  char* extend(size_t size_bytes) {
    resize(size_ + size_bytes);
    return data() + size_ - size_bytes;
  }

  void append(std::string_view bytes) { store_bytes(extend(bytes.size()), bytes); }

  template <FixedWidth T>
  void append_value(const T& value) {
    store_value(extend(sizeof(T)), value);
  }

  // Appends a 32-bit length and the bytes.
  void append_string(std::string_view bytes) {
    append_value(static_cast<uint32_t>(bytes.size()));
    append(bytes);
  }

 private:
  std::unique_ptr<char[]> data_;
  size_t size_ = 0;
  size_t capacity_ = 0;
};

// Consumes bytes that it does not own. A read past the end returns an empty value and makes ok()
// false from then on, so a caller checks once, after its last read.
class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  bool ok() const { return ok_; }
  bool empty() const { return remaining_.empty(); }
  std::string_view get_remaining() const { return remaining_; }

  void set_failed() {
    ok_ = false;
    remaining_ = {};
  }

  std::string_view read_bytes(size_t size_bytes) {
    if (size_bytes > remaining_.size()) [[unlikely]] {
      set_failed();
      return {};
    }
    const std::string_view bytes(remaining_.data(), size_bytes);
    remaining_.remove_prefix(size_bytes);
    return bytes;
  }

  template <FixedWidth T>
  T read_value() {
    const std::string_view bytes = read_bytes(sizeof(T));
    return bytes.size() == sizeof(T) ? load_value<T>(bytes.data()) : T{};
  }

  // Reads what ByteBuffer::append_string wrote.
  std::string_view read_string() { return read_bytes(read_value<uint32_t>()); }

 private:
  std::string_view remaining_;
  bool ok_ = true;
};

}  // namespace hivegraph
