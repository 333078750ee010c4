#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <type_traits>
#include <utility>

namespace rackfs {
namespace task_internal {

template <typename T>
struct ResultStorage {
  template <typename Value = T>
  void return_value(Value&& value) {
    result.emplace(std::forward<Value>(value));
  }
  T TakeResult() { return *std::move(result); }  // NOLINT(bugprone-unchecked-optional-access)

  std::optional<T> result;
};

template <>
struct ResultStorage<void> {
  void return_void() {}
  void TakeResult() {}
};

}  // namespace task_internal

// A lazy coroutine: it starts when it is awaited or passed to Runtime::Spawn(). Destroying a
// suspended Task destroys its frame and the frames that it awaits. An exception that escapes a
// Task terminates the process. journal/coroutine-type.md compares it with asio::awaitable.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct promise_type : task_internal::ResultStorage<T> {
    struct FinalAwaiter : std::suspend_always {
      std::coroutine_handle<> await_suspend(std::coroutine_handle<promise_type> self) noexcept {
        return self.promise().continuation;
      }
    };

    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_always initial_suspend() noexcept { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { std::terminate(); }

    std::coroutine_handle<> continuation;
  };

  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  Task& operator=(Task&& other) noexcept {
    std::swap(handle_, other.handle_);
    return *this;
  }
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool await_ready() const noexcept { return false; }
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> caller) noexcept {
    handle_.promise().continuation = caller;
    return handle_;
  }
  T await_resume() { return handle_.promise().TakeResult(); }

 private:
  using Handle = std::coroutine_handle<promise_type>;

  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

}  // namespace rackfs
