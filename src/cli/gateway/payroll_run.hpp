#pragma once

#include "client/acting_gateway.hpp"
#include "payroll/payroll.hpp"

namespace keelhold::cli {

// Takes a Payroll to the cluster. Each step fails once the cluster has been silent for the timeout.
class PayrollRun {
 public:
  // `key_files` outlives `acting`.
  PayrollRun(ActingGateway& acting, Files& key_files, BookId book, PayrollName name, Duration timeout,
             Payroll& payroll);

  // Takes in all that other runs have sent.
  Expected<> catch_up(const std::function<void()>& on_progress);
  // Sends batches until the payroll has none.
  Expected<> pay(const std::function<void()>& on_progress);
  void save_keys() { acting_.save_keys(payer_); }

 private:
  // A callback that keeps its answer, and may outlive the wait for it.
  template <class Value>
  struct Awaited {
    std::shared_ptr<std::optional<Value>> answer = std::make_shared<std::optional<Value>>();
    void operator()(Value told) const { *answer = std::move(told); }
  };

  // Takes in up to that many batches. False if the chain ends before them.
  Expected<bool> read_batches(std::size_t count);
  // Nothing if the timeout has ended.
  template <class Value>
  std::optional<Value> await(const Awaited<Value>& awaited);
  std::string trouble() const;

  ActingGateway& acting_;
  BookId book_;
  PayrollName name_;
  Duration timeout_;
  Payroll& payroll_;
  BookPayer& payer_;
};

}  // namespace keelhold::cli
