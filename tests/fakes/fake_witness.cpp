#include "fakes/fake_witness.hpp"

namespace keelhold::fakes {
namespace {

constexpr Duration one_way = 100us;
constexpr Duration retransmit_after = 200ms;

// The first attempt is made even if the sender has died since, so that its last write can come late.
void carry(Scheduler& scheduler, Duration delay, const std::function<bool()>& is_open,
           const std::weak_ptr<void>& sender, const std::function<void()>& arrive) {
  scheduler.after(delay, [=, &scheduler] {
    if (is_open()) return arrive();
    if (!sender.expired()) carry(scheduler, retransmit_after, is_open, sender, arrive);
  });
}

}  // namespace

void FakeWitness::start(RuntimeOptions options) {
  if (is_up()) return;
  stop();
  has_power_ = true;
  ++processes_;
  runtime_ = std::make_unique<FakeRuntime>(scheduler_, std::move(options));
  auto opened = Witness::open(cluster_, seat_, *runtime_, files, *this);
  if (!opened) return runtime_.reset();
  witness_ = std::move(*opened);
  runtime_->drive([this] { return witness_->poll(); });
}

void FakeWitness::stop() {
  while (!wires_.empty()) close(wires_.begin()->first);
  witness_.reset();
  runtime_.reset();
}

void FakeWitness::cut_power(Random& random) {
  wires_.clear();
  stop();
  has_power_ = false;
  files.repair();
  files.cut_power(random);
}

WitnessReport FakeWitness::report() const {
  if (is_up()) return witness_->report();
  MemoryFiles copy;
  copy.copy_from(files);
  return {"it is down", find_copy_owners(cluster_, seat_, copy).value()};
}

void FakeWitness::accept(const std::shared_ptr<WitnessWire>& wire, const PublicKey& key,
                         const WitnessHello& hello) {
  if (!is_up()) return wire->to_replica(std::nullopt);
  wire->caller = ++last_caller_;
  wire->process = processes_;
  wires_[wire->caller] = wire;
  runtime_->post(0us,
                 [this, caller = wire->caller, key, hello] { witness_->on_caller_up(caller, key, hello); });
}

void FakeWitness::deliver(const std::shared_ptr<WitnessWire>& wire, const StorePiece& message) {
  if (!has_power_) return;
  if (!is_up() || wire->process != processes_) return wire->to_replica(std::nullopt);
  runtime_->post(0us, [this, caller = wire->caller, message] {
    if (!wires_.contains(caller)) return;
    if (on_piece) on_piece(message);
    witness_->on_store(caller, message);
  });
}

void FakeWitnessLinks::dial(std::size_t index, const WitnessContact& contact, const WitnessHello& hello) {
  const auto link = links_.at(index) = std::make_shared<Link>(Link{index});
  if (!router_) return receive(link, ShownCopy{{Bytes{}}, {shows_marks}});
  link->route = router_(contact);
  if (link->route.witness == nullptr) return receive(link, std::nullopt);
  link->wire = std::make_shared<WitnessWire>();
  Scheduler& scheduler = runtime_.scheduler();
  link->wire->to_replica = [this, &scheduler, held = std::weak_ptr(link),
                            route = link->route](const std::optional<FromWitness>& message) {
    carry(scheduler, one_way, std::bind_front(route.is_open, false), held, [=, this] {
      // Only this object holds a link, so it is alive if the link is.
      if (!held.expired()) receive(held, message);
    });
  };
  // The handshake needs both ways.
  const auto is_open = [route = link->route] { return route.is_open(true) && route.is_open(false); };
  carry(scheduler, 3 * one_way, is_open, link, [witness = link->route.witness, wire = link->wire, hello] {
    witness->accept(wire, hello.lease.terms.key, hello);
  });
}

void FakeWitnessLinks::send(std::size_t index, const StorePiece& message) {
  const std::shared_ptr<Link>& link = links_.at(index);
  if (!runtime_.running()) return;
  if (!router_) return receive(link, PieceStored{message.serial});
  carry(runtime_.scheduler(), one_way, std::bind_front(link->route.is_open, true), link,
        [witness = link->route.witness, wire = link->wire, message] { witness->deliver(wire, message); });
}

void FakeWitnessLinks::receive(const std::weak_ptr<Link>& held, std::optional<FromWitness> message) {
  runtime_.post(0us, [this, held, message = std::move(message)] {
    const auto link = held.lock();
    if (!link || std::exchange(link->has_ended, link->has_ended || !message)) return;
    message ? events_.on_message(link->index, *message) : events_.on_down(link->index);
  });
}

}  // namespace keelhold::fakes
