#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/resource.h>

#include <functional>

#include "runtime/network.h"
#include "runtime/system_runtime.h"
#include "runtime/task.h"
#include "runtime/temporary_directory.h"

namespace hivegraph {
namespace {

using testing::HasSubstr;
using ConnectResult = absl::StatusOr<std::unique_ptr<Stream>>;

// Writes a self-signed certificate and its key to one file.
void write_certificate(const std::string& path, const char* subject_alternative_name) {
  EVP_PKEY* key = EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519");
  X509* certificate = X509_new();
  X509_set_version(certificate, X509_VERSION_3);
  X509_gmtime_adj(X509_getm_notBefore(certificate), -3600);
  X509_gmtime_adj(X509_getm_notAfter(certificate), 3600);
  X509_set_pubkey(certificate, key);
  X509_EXTENSION* extension =
      X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, subject_alternative_name);
  X509_add_ext(certificate, extension, -1);
  X509_sign(certificate, key, nullptr);
  BIO* file = BIO_new_file(path.c_str(), "w");
  PEM_write_bio_X509(file, certificate);
  PEM_write_bio_PrivateKey(file, key, nullptr, nullptr, 0, nullptr, nullptr);
  BIO_free(file);
  X509_EXTENSION_free(extension);
  X509_free(certificate);
  EVP_PKEY_free(key);
}

Task<std::string> read_to_end(Stream& stream) {
  std::string content;
  std::string buffer(10'000, '\0');
  while (true) {
    const auto size_bytes = co_await await_callback<absl::StatusOr<size_t>>(
        [&](auto on_read) { stream.read_some(buffer, std::move(on_read)); });
    if (!size_bytes.ok()) {
      EXPECT_TRUE(absl::IsOutOfRange(size_bytes.status())) << size_bytes.status();
      co_return content;
    }
    content.append(buffer, 0, *size_bytes);
  }
}

class SystemNetworkTest : public testing::Test {
 protected:
  Network& get_network() { return runtime->get_reactor(0).get_network(); }

  TlsOptions create_tls_options(const char* subject_alternative_name) {
    const std::string path = directory.get_path(subject_alternative_name);
    write_certificate(path, subject_alternative_name);
    return {path, path, path};
  }

  // The accepted stream moves to another reactor, which reads it and then stops the runtime.
  void start_server(std::optional<TlsOptions> tls = {}) {
    runtime = create_system_runtime({.reactor_count = 2, .tls = std::move(tls)}).value();
    const auto read_stream = [this](std::unique_ptr<Stream> stream) {
      server_stream = std::move(stream);
      spawn_task(read_to_end(*server_stream), [this](std::string content) {
        received = std::move(content);
        runtime->request_stop(absl::OkStatus());
      });
    };
    const auto transfer_stream = [this, read_stream](std::unique_ptr<Stream> stream) {
      get_network().transfer_stream(std::move(stream), runtime->get_reactor(1), read_stream);
    };
    listener = get_network().listen("127.0.0.1:0", transfer_stream).value();
    address = listener->get_local_address();
    run_after(runtime->get_reactor(0), 30s,
              [this] { runtime->request_stop(absl::DeadlineExceededError("")); });
  }

  void start_client(const std::string& content, Duration timeout = 20s) {
    get_network().connect(address, timeout, [this, &content](ConnectResult stream) {
      if (!stream.ok()) return runtime->request_stop(stream.status());
      client_stream = *std::move(stream);
      client_stream->write_all(content, [this](const absl::Status&) { client_stream.reset(); });
    });
  }

  absl::Status send_content(const std::string& content, Duration timeout = 20s) {
    start_client(content, timeout);
    return runtime->run();
  }

  void expect_large_transfer() {
    std::string content;
    for (int index = 0; content.size() < 8 * mebibyte; ++index) content += std::to_string(index);
    EXPECT_EQ(send_content(content), absl::OkStatus());
    EXPECT_TRUE(received == content);
  }

  TemporaryDirectory directory;
  std::unique_ptr<SystemRuntime> runtime;
  std::unique_ptr<Listener> listener;
  std::unique_ptr<Stream> server_stream;
  std::unique_ptr<Stream> client_stream;
  std::string address;
  std::string received;
};

TEST_F(SystemNetworkTest, TransfersMoreThanSocketBuffers) {
  start_server();
  expect_large_transfer();
}

TEST_F(SystemNetworkTest, ReadableSocketDoesNotStarveFlushPhase) {
  start_server();
  char byte = 0;
  int read_count = 0;
  int flush_count = 0;
  std::function<void()> read_byte = [&] {
    server_stream->read_some({&byte, 1}, [&](const absl::StatusOr<size_t>& size_bytes) {
      if (!size_bytes.ok()) return runtime->request_stop(absl::OkStatus());
      EXPECT_EQ(flush_count, read_count++);
      runtime->get_reactor(0).defer(Phase::Flush, [&] { ++flush_count; });
      read_byte();
    });
  };
  const auto accept_stream = [&](std::unique_ptr<Stream> stream) {
    server_stream = std::move(stream);
    read_byte();
  };
  listener = get_network().listen("127.0.0.1:0", accept_stream).value();
  address = listener->get_local_address();
  EXPECT_EQ(send_content(std::string(1000, 'x')), absl::OkStatus());
  EXPECT_EQ(read_count, 1000);
}

TEST_F(SystemNetworkTest, TransfersOverTls) {
  start_server(create_tls_options("IP:127.0.0.1"));
  expect_large_transfer();
}

TEST_F(SystemNetworkTest, ResolvesAndVerifiesHostName) {
  start_server(create_tls_options("DNS:localhost"));
  address.replace(0, address.find(':'), "localhost");
  EXPECT_EQ(send_content("text"), absl::OkStatus());
  EXPECT_EQ(received, "text");
}

TEST_F(SystemNetworkTest, RefusesCertificateOfAnotherHost) {
  start_server(create_tls_options("DNS:other.invalid"));
  EXPECT_THAT(send_content("text").ToString(), HasSubstr("IP address mismatch"));
}

TEST_F(SystemNetworkTest, RefusesCertificateOfAnotherAuthority) {
  TlsOptions options = create_tls_options("IP:127.0.0.1");
  options.ca_path = create_tls_options("DNS:other.invalid").ca_path;
  start_server(options);
  EXPECT_THAT(send_content("text").ToString(), HasSubstr("certificate verify failed"));
}

TEST_F(SystemNetworkTest, NamesUnusableTlsFile) {
  TlsOptions options = create_tls_options("IP:127.0.0.1");
  options.key_path = directory.get_path("missing.pem");
  EXPECT_THAT(create_system_runtime({.tls = options}).status().ToString(),
              HasSubstr("missing.pem"));
}

TEST_F(SystemNetworkTest, ConnectTimesOutWhenHandshakeIsUnanswered) {
  const auto idle_runtime = create_system_runtime({}).value();
  const auto idle_listener =
      idle_runtime->get_reactor(0).get_network().listen("127.0.0.1:0", [](auto) {}).value();
  start_server(TlsOptions{});
  address = idle_listener->get_local_address();
  EXPECT_THAT(send_content("text", 20ms).ToString(), HasSubstr("timed out"));
}

TEST_F(SystemNetworkTest, ReportsRefusedConnection) {
  start_server();
  listener.reset();
  EXPECT_THAT(send_content("text").ToString(), HasSubstr("refused"));
}

TEST_F(SystemNetworkTest, ListenNamesUnusableAddress) {
  start_server();
  for (const std::string unusable : {"127.0.0.1", ":1", "127.0.0.1:65536", address.c_str()}) {
    EXPECT_THAT(get_network().listen(unusable, nullptr).status().ToString(), HasSubstr(unusable));
  }
}

TEST_F(SystemNetworkTest, AcceptsAfterDescriptorsWereExhausted) {
#if __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer's check of virtual calls needs free descriptors";
#endif
  start_server();
  const std::string content = "text";
  start_client(content);
  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted{0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);
  run_after(runtime->get_reactor(0), 50ms, [&] {
    EXPECT_EQ(server_stream, nullptr);
    setrlimit(RLIMIT_NOFILE, &limit);
  });
  EXPECT_EQ(runtime->run(), absl::OkStatus());
  EXPECT_EQ(received, content);
}

}  // namespace
}  // namespace hivegraph
