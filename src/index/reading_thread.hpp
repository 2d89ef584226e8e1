#pragma once

#include <condition_variable>

#include "client/client_loop.hpp"
#include "client/core/payments.hpp"
#include "client/local_gateways.hpp"
#include "gateway/answers.hpp"

namespace keelhold {

// How long a question may take. A request has a deadline, and a command goes on while each step succeeds.
struct Patience {
  Duration step{};
  Time deadline = never;

  Time from(Time now) const { return std::min(now + step, deadline); }
};

// A gateway that only reads, on a thread and connections of its own, so that no payment waits behind its
// pages or their proofs. Other threads call it, and block.
class ReadingThread {
 public:
  // `local` outlives it.
  ReadingThread(const LocalGateways& local, GatewayId id, const SigningKey& key);
  ~ReadingThread() { stop(); }

  // Every wait ends with a problem, now and from now on.
  void stop();
  bool is_stopped();

  // Only for now() and log().
  Runtime& runtime() { return client_.loop(); }
  GatewayId id() const { return gateway_.id(); }

  // Runs `begin(gateway, payments, index, done)` on the thread for each index below `count`.
  template <class Value, class Begin>
  OrProblem<std::vector<Value>> await_each(std::size_t count, const Begin& begin) {
    OrProblem<std::vector<Value>> values = std::vector<Value>(count);
    std::size_t left = count + 1;  // `done` may run before `begin` has returned
    const auto take = [&](std::size_t index, ReadReply<Value> reply) {
      if (!reply && values) values = tl::unexpected(problem_of(reply.error(), gateway_.trouble()));
      if (values) (*values)[index] = std::move(*reply);
      count_down(left);
    };
    if (count == 0) return values;
    client_.loop().post([&, count] {
      for (std::size_t index = 0; index < count; ++index)
        begin(gateway_, payments_, index, OnRead<Value>(std::bind_front(std::cref(take), index)));
      count_down(left);
    });
    if (!await_zero(left)) return problem(problems::unavailable, "This gateway is stopping.");
    return values;
  }

  // The same for one `begin(gateway, payments, done)`.
  template <class Value, class Begin>
  OrProblem<Value> await(const Begin& begin) {
    const auto only = [&](Gateway& gateway, Payments& payments, std::size_t /*index*/, OnRead<Value> done) {
      begin(gateway, payments, std::move(done));
    };
    return await_each<Value>(1, only).map([](std::vector<Value>&& one) { return std::move(one.front()); });
  }

  OrProblem<Readings> read(const std::vector<LedgerRead>& reads, Time deadline);
  void sleep(Duration pause);

 private:
  void count_down(std::size_t& left);
  // False if it was stopped first.
  bool await_zero(const std::size_t& left);

  ClientLoop client_;
  Gateway gateway_;
  Payments payments_;
  bool is_ending_ = false;  // the thread's own
  std::mutex mutex_;
  std::condition_variable counted_;
  bool is_stopped_ = false;  // and the thread has ended
  std::thread thread_;
};

}  // namespace keelhold
