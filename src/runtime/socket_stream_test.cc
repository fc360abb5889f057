#include "runtime/socket_stream.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "runtime/task.h"

namespace hivegraph {
namespace {

using testing::ElementsAre;

// The test writes to one end of a socket pair, and a SocketStream reads the other.
class SocketStreamTest : public testing::Test {
 protected:
  void SetUp() override {
    std::array<int, 2> descriptors{};
    ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors.data()), 0);
    remote_ = std::make_unique<DetachedSocket>(descriptors[0], "");
    stream_ = std::make_unique<SocketStream>(reactor_,
                                             std::make_unique<DetachedSocket>(descriptors[1], ""));
  }
  void TearDown() override { reactor_.discard_callbacks(); }

  void send_input(std::string_view bytes) {
    ASSERT_EQ(write(remote_->descriptor, bytes.data(), bytes.size()), std::ssize(bytes));
  }

  // Stops the reactor at the end of the stream.
  void read_until_end() {
    stream_->read_some(buffer_, [this](absl::StatusOr<size_t> size_bytes) {
      reads_.emplace_back(size_bytes.ok() ? std::string(buffer_.data(), *size_bytes) : "end");
      size_bytes.ok() ? read_until_end() : reactor_.request_stop();
    });
  }

  void run_reactor() {
    run_after(reactor_, 20s, [this] { reactor_.request_stop(); });
    reactor_.run_loop();
  }

  SystemReactor reactor_{/*index=*/0, /*random_seed=*/1};
  std::unique_ptr<DetachedSocket> remote_;
  std::unique_ptr<SocketStream> stream_;
  std::array<char, 4> buffer_{};
  std::vector<std::string> reads_;
};

TEST_F(SocketStreamTest, ReadsAllInputAndItsEndAfterASingleEdge) {
  send_input("abcdefghij");
  remote_.reset();
  read_until_end();
  run_reactor();
  EXPECT_THAT(reads_, ElementsAre("abcd", "efgh", "ij", "end"));
}

TEST_F(SocketStreamTest, WaitsForNewInputAfterAReadThatFillsTheBuffer) {
  send_input("abcd");
  run_after(reactor_, 20ms, [this] {
    send_input("e");
    remote_.reset();
  });
  read_until_end();
  run_reactor();
  EXPECT_THAT(reads_, ElementsAre("abcd", "e", "end"));
}

TEST_F(SocketStreamTest, PostponedReadCompletesAtItsDeadline) {
  const MonotonicTime deadline = reactor_.get_time() + 30ms;
  stream_->postpone_next_read(deadline);
  read_until_end();
  send_input("a");
  remote_.reset();
  run_reactor();
  EXPECT_THAT(reads_, ElementsAre("a", "end"));
  EXPECT_GE(reactor_.get_time(), deadline);
}

TEST_F(SocketStreamTest, WriteEndsThePostponementOfARead) {
  stream_->postpone_next_read(reactor_.get_time() + 1h);
  read_until_end();
  send_input("a");
  run_after(reactor_, 20ms, [this] {
    EXPECT_THAT(reads_, testing::IsEmpty());
    send_input("b");
    shutdown(remote_->descriptor, SHUT_WR);
    stream_->write_all("reply", [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  });
  run_reactor();
  EXPECT_THAT(reads_, ElementsAre("ab", "end"));
}

}  // namespace
}  // namespace hivegraph
