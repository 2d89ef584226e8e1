#pragma once

#include <memory>

#include "attack/native_code.hpp"
#include "history/store.hpp"
#include "net/leased_process.hpp"

namespace keelhold::attack {

class SystemCalls final : public NativeCode {
 public:
  explicit SystemCalls(LeasedProcess& process);

  // In a vault, before any deed.
  void read_through(StoreReader& store);
  void start(Deed deed) override;
  std::map<std::string, u64> take_acts() override;

 private:
  class Intruder;

  std::shared_ptr<Intruder> intruder_;
};

}  // namespace keelhold::attack
