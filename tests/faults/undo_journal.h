// Records what each unsynced write replaces, so that power_loss.py can undo it. Unlike a loss of
// the page cache, this also covers direct writes. Changes to directories are not recorded.
#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <optional>
#include <string>

namespace hivegraph::faults {

// The journal of one open file. It is inactive unless HIVEGRAPH_UNDO_DIRECTORY is set.
class UndoJournal {
 public:
  explicit UndoJournal(int descriptor) : descriptor_(descriptor) {
    static const char* const directory = std::getenv("HIVEGRAPH_UNDO_DIRECTORY");
    if (directory != nullptr && descriptor > STDERR_FILENO && fstat(descriptor, &file_) == 0 &&
        S_ISREG(file_.st_mode)) {
      path_ = std::string(directory) + "/" + std::to_string(file_.st_ino);
    }
  }

  // Call it before the write. Without `offset`, the write is at the file position.
  void record_write(size_t size_bytes, std::optional<off_t> offset) const {
    if (path_.empty()) return;
    const off_t start = offset.value_or(lseek(descriptor_, 0, SEEK_CUR));
    std::string bytes = read_bytes(start, size_bytes);
    std::array<int64_t, 3> header = {start, file_.st_size, std::ssize(bytes)};
    const std::array<iovec, 2> parts = {
        {{header.data(), sizeof(header)}, {bytes.data(), bytes.size()}}};
    // An empty file can have the inode number of a deleted one that was never synced.
    const int flags = O_WRONLY | O_CREAT | O_APPEND | (file_.st_size == 0 ? O_TRUNC : 0);
    const int journal = open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
    check_result(writev(journal, parts.data(), parts.size()));
    close(journal);
  }

  // Call it after a successful sync.
  void clear_records() const {
    if (!path_.empty()) unlink(path_.c_str());
  }

 private:
  static ssize_t check_result(ssize_t result) {
    if (result >= 0) return result;
    std::perror("cannot record a write in HIVEGRAPH_UNDO_DIRECTORY");
    std::abort();
  }

  // The file is opened again, because the server's descriptor can be direct or write-only.
  std::string read_bytes(off_t offset, size_t size_bytes) const {
    if (offset >= file_.st_size) return "";
    const std::string path = "/proc/self/fd/" + std::to_string(descriptor_);
    const int reader = open(path.c_str(), O_RDONLY | O_CLOEXEC);
    std::string bytes(size_bytes, '\0');
    bytes.resize(check_result(pread(reader, bytes.data(), size_bytes, offset)));
    close(reader);
    return bytes;
  }

  int descriptor_;
  struct stat file_{};
  std::string path_;
};

}  // namespace hivegraph::faults
