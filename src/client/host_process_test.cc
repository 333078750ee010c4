// The library must not end or block the program that uses it.

#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdlib>
#include <thread>

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include "common/buffer_pool.h"
#include "rackfs/client.h"

namespace rackfs {
namespace {

TEST(HostProcessTest, ChildOfAForkCanUseTheBufferPool) {
  BufferPool& pool = BufferPool::GetInstance();
  const std::jthread other_user([&](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) pool.GetMappedBytes();
  });
  for (int count = 0; count < 20; ++count) {
    const pid_t child = fork();
    if (child == 0) {
      alarm(30);
      pool.GetMappedBytes();
      _exit(0);
    }
    int status = 0;
    ASSERT_EQ(waitpid(child, &status, 0), child);
    ASSERT_EQ(status, 0);
  }
}

// The handler stands for the destructor of a global Client, which is registered before the first
// connection initializes OpenSSL.
[[noreturn]] void ExitAfterUsingTls() {
  if (std::atexit([] { _exit(OPENSSL_init_ssl(0, nullptr) == 1 ? 0 : 1); }) != 0) _exit(2);
  if (OPENSSL_init_ssl(0, nullptr) != 1) _exit(2);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): the process has one thread.
  std::exit(2);
}

TEST(HostProcessTest, TlsIsUsableInTheDestructorOfAGlobal) {
  // Starts a new process, in which no other test has initialized OpenSSL.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(ExitAfterUsingTls(), testing::ExitedWithCode(0), "");
}

TEST(HostProcessTest, CreationWithoutDescriptorsIsAnError) {
#if __has_feature(address_sanitizer) || __has_feature(undefined_behavior_sanitizer)
  GTEST_SKIP() << "the sanitizer needs a pipe to check a virtual call";
#endif
  rlimit limit = {};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit exhausted = {0, limit.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &exhausted), 0);

  const auto client = Client::Create({{"127.0.0.1:1"}, "access", "secret"});

  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  EXPECT_TRUE(absl::IsResourceExhausted(client.status()));
}

}  // namespace
}  // namespace rackfs
