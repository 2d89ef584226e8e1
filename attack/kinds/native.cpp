// The kinds that attack the sandbox and the host. Their code is in drill/system_calls.cpp.

#include "attack/kinds.hpp"

namespace keelhold::attack {
namespace {

constexpr Duration counting_period = 20ms;

class Native final : public Attack {
 public:
  Native(Foothold& foothold, Deed deed) : Attack(foothold), deed_(deed) {}

  void start() override {
    if (foothold_.native_code == nullptr) return;
    foothold_.native_code->start(deed_);
    foothold_.every(counting_period, [this] {
      for (const auto& [act, times] : foothold_.native_code->take_acts()) foothold_.count(act, times);
    });
  }

 private:
  const Deed deed_;
};

}  // namespace

std::unique_ptr<Attack> native(Foothold& foothold, Deed deed) {
  return std::make_unique<Native>(foothold, deed);
}

}  // namespace keelhold::attack
