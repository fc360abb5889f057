#include "bulk/input_file.h"

#include <fcntl.h>
#include <unistd.h>
#include <zlib.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <string_view>

#include "bulk/spill_file.h"

namespace hivegraph::bulk {
namespace {

constexpr size_t buffer_size_bytes = size_t{128} * 1024;
// Lets the writer of a pipe work while the reader parses. It is the default limit of Linux.
constexpr int pipe_size_bytes = 1024 * 1024;
constexpr int gzip_window_bits = MAX_WBITS + 16;

}  // namespace

void InputFile::Closer::operator()(std::FILE* file) const { std::fclose(file); }

void InputFile::Closer::operator()(z_stream_s* stream) const {
  inflateEnd(stream);
  delete stream;
}

absl::StatusOr<InputFile> InputFile::open(const std::string& path) {
  InputFile file;
  file.name_ = path == "-" ? "<stdin>" : path;
  file.file_.reset(path == "-" ? fdopen(dup(STDIN_FILENO), "r") : std::fopen(path.c_str(), "re"));
  if (!file.file_) return absl::ErrnoToStatus(errno, fmt::format("cannot open {}", file.name_));
  fcntl(fileno(file.file_.get()), F_SETPIPE_SZ, pipe_size_bytes);  // Fails for other files.
  file.input_buffer_.resize(buffer_size_bytes);
  RETURN_IF_ERROR(file.fill_input_buffer());
  const std::string_view prefix(file.unread_input_.data(), file.unread_input_.size());
  if (prefix.starts_with("\x1f\x8b")) {
    file.stream_.reset(new z_stream{});
    const int result = inflateInit2(file.stream_.get(), gzip_window_bits);
    HIVEGRAPH_CHECK(result == Z_OK, "inflateInit2 returned {}", result);
    std::error_code ignored_error;  // The file is then treated like a pipe.
    if (path == "-" || !std::filesystem::is_regular_file(path, ignored_error)) {
      RETURN_IF_ERROR(file.switch_to_verified_copy());
    }
  }
  return file;
}

absl::Status InputFile::switch_to_verified_copy() {
  const auto create_error = [&] {
    const int error_number = errno;
    return absl::ErrnoToStatus(
        error_number, fmt::format("pass the compressed file by name, or set TMPDIR: cannot copy {} "
                                  "to {} to verify it",
                                  name_, get_spill_directory()));
  };
  const int descriptor = create_unnamed_file();
  std::unique_ptr<std::FILE, Closer> copy(descriptor < 0 ? nullptr : fdopen(descriptor, "w+"));
  if (!copy) return create_error();
  while (!unread_input_.empty()) {
    if (std::fwrite(unread_input_.data(), unread_input_.size(), 1, copy.get()) != 1) {
      return create_error();
    }
    RETURN_IF_ERROR(fill_input_buffer());
  }
  file_ = std::move(copy);
  if (std::fseek(file_.get(), 0, SEEK_SET) != 0) return create_error();
  RETURN_IF_ERROR(verify_checksums());
  return std::fseek(file_.get(), 0, SEEK_SET) == 0 ? absl::OkStatus() : create_error();
}

absl::StatusOr<size_t> InputFile::read(std::span<char> buffer) {
  if (stream_) return decompress_bytes(buffer);
  const size_t copied_size = std::min(buffer.size(), unread_input_.size());
  std::ranges::copy(unread_input_.first(copied_size), buffer.begin());
  unread_input_ = unread_input_.subspan(copied_size);
  ASSIGN_OR_RETURN(const size_t read_size, read_raw_bytes(buffer.subspan(copied_size)));
  return copied_size + read_size;
}

absl::Status InputFile::verify_checksums() {
  if (!stream_) return absl::OkStatus();
  std::vector<char> buffer(buffer_size_bytes);
  while (true) {
    ASSIGN_OR_RETURN(const size_t read_size, decompress_bytes(buffer));
    if (read_size < buffer.size()) return absl::OkStatus();
  }
}

absl::StatusOr<size_t> InputFile::read_raw_bytes(std::span<char> buffer) {
  if (buffer.empty() || std::feof(file_.get()) != 0) return 0;
  const size_t read_size = std::fread(buffer.data(), 1, buffer.size(), file_.get());
  if (std::ferror(file_.get()) == 0) return read_size;
  return absl::ErrnoToStatus(errno, fmt::format("cannot read {}", name_));
}

absl::Status InputFile::fill_input_buffer() {
  ASSIGN_OR_RETURN(const size_t read_size, read_raw_bytes(input_buffer_));
  unread_input_ = std::span(input_buffer_).first(read_size);
  return absl::OkStatus();
}

// gzread() is unsuitable: it treats a member with a damaged header as the end of the file.
absl::StatusOr<size_t> InputFile::decompress_bytes(std::span<char> buffer) {
  stream_->next_out = reinterpret_cast<Bytef*>(buffer.data());
  stream_->avail_out = static_cast<uInt>(buffer.size());
  while (stream_->avail_out > 0) {
    if (unread_input_.empty()) RETURN_IF_ERROR(fill_input_buffer());
    if (unread_input_.empty() && !is_inside_member_) break;
    stream_->next_in = reinterpret_cast<Bytef*>(unread_input_.data());
    stream_->avail_in = static_cast<uInt>(unread_input_.size());
    const int result = inflate(stream_.get(), Z_NO_FLUSH);
    if (result != Z_OK && result != Z_STREAM_END) {
      return absl::DataLossError(fmt::format("{}: gzip data is truncated or damaged", name_));
    }
    unread_input_ = unread_input_.last(stream_->avail_in);
    is_inside_member_ = result == Z_OK;
    if (!is_inside_member_) inflateReset(stream_.get());
  }
  return buffer.size() - stream_->avail_out;
}

}  // namespace hivegraph::bulk
