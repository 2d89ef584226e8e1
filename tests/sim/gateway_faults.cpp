#include "sim/gateway_faults.hpp"

namespace keelhold::sim {
namespace {

// Fewer than a member sends, since they all take room in the vaults.
constexpr u64 most_keys = 60;

}  // namespace

// The real Gateway, with keys kept as the HTTP service keeps them: in the same write as their transfers.
class GatewayFaults::Process final : DoorLinks, Outbox {
 public:
  Process(GatewayFaults& owner, Disk& disk)
      : owner_(owner),
        stage_(owner.world_.stage),
        disk_(disk),
        runtime_(stage_.scheduler, stage_.runtime_options(fmt::format("gateway {}", owner.id_), 0s)),
        node_(stage_.network, runtime_, first_outside_site + owner.id_ * sites_per_seat),
        trust_(stage_.cluster()),
        gateway_(owner.id_, TestCluster::gateway_key(owner.id_), trust_, runtime_, *this, *this) {
    gateway_.start(never, [this](const auto& /*header*/) {
      // Any order of its own raises the floor.
      if (disk_.is_bench) (void)gateway_.fresh_header(never, [this](const auto&) { has_finished_ = true; });
    });
    runtime_.drive([this] { return gateway_.poll(); });
  }

  // False if the gateway would not take it.
  bool post(Key key) {
    runtime_.wake();
    if (disk_.is_damaged || std::ranges::count(saving_, key) > 0) return false;
    const auto tell = std::bind_front(&Process::tell, this, key);
    if (const auto known = disk_.keys.find(key); known != disk_.keys.end()) {
      const auto done = [this, tell](const TransferReply& reply) {
        // The HTTP service would follow it to its new id.
        if (!released_.contains(reply.transfer.id)) tell(reply);
      };
      return gateway_.ask_again(known->second, runtime_.now() + 2s, done).has_value();
    }
    const AccountId own = owner_.id_ % owner_.world_.plan.shape.opening.institutions;
    saving_.push_back(key);
    if (gateway_.transfer(std::array{Payment{own, own + 1, 1}}, never,
                          [tell](auto all) { tell(all.front()); }))
      return true;
    saving_.pop_back();
    if (gateway_.refusal()) stage_.count("payments refused for an unsafe outbox");
    return false;
  }

  // Retries the key of a held payment, or releases or discards it.
  void see_to_held() {
    Random& random = stage_.random();
    const Transfer held = random.pick(gateway_.held()).second;
    const Key key = owner_.taken_.at({held.origin, held.id}).key;
    if (random.percent(50)) return void(post(key));
    runtime_.wake();
    const bool pays = random.percent(70);
    const auto done = [this, key](const Expected<std::span<const TransferReply>>& all) {
      tell(key, all.value().front());
    };
    saving_.push_back(key);
    if (!(pays ? gateway_.release({&held.id, 1}, never, done) : gateway_.discard({&held.id, 1}, never, done)))
      return saving_.pop_back();
    released_.insert(held.id);
    stage_.count(pays ? "held payments released" : "held payments discarded");
  }

  // A snapshot is taken with the memory, the machine goes on to pay a new key, and the snapshot is restored.
  // This process is the restored one. All that is left of the other is an order under the same session.
  bool pay_and_be_restored(Key key) {
    if (!last_sent_ || last_sent_->second.session <= ended_session || !saving_.empty() || is_refusing())
      return false;
    auto [door, order] = *last_sent_;
    const AccountId own = owner_.id_ % owner_.world_.plan.shape.opening.institutions;
    const Transfer transfer{gateway_.next_id(), own, own + 1, 1, {}, stage_.random().next() | 1};
    if (!disk_.origins.empty() && stage_.random().percent(80)) order.after = disk_.origins.rbegin()->second;
    order.operations = {transfer};
    Disk overwritten = disk_;
    owner_.write(overwritten, ++owner_.writers_, key, transfer);
    const Signature signature = stage_.cluster().sign(TestCluster::gateway_key(owner_.id_), digest_of(order));
    node_.send_to_door(door, Submit{GatewayRequest{order, signature}});
    stage_.count("machines restored with their memory");
    return true;
  }

  // From now on it saves payments and sends none, as one does that is killed between the two.
  void hang() { is_hung_ = true; }

  bool is_hung() const { return is_hung_; }
  bool is_bench() const { return disk_.is_bench; }
  bool has_finished() const { return has_finished_; }
  bool holds_payments() const { return !gateway_.held().empty(); }
  bool is_started() const { return gateway_.is_started(); }
  bool is_refusing() const { return gateway_.refusal().has_value(); }

 private:
  void tell(Key key, const TransferReply& reply) {
    stage_.count(fmt::format("careless member told {}", to_string(reply.fate)));
    owner_.told_.emplace_back(key, reply);
    if (key == owner_.last_key_ && reply.fate == Fate::decided) owner_.has_healed_ = true;
  }

  DoorId dial(const Address& address) override {
    return dial_door(node_, address, TestCluster::gateway_key(owner_.id_).public_key(), gateway_);
  }
  void send(DoorId door, const ToDoor& message) override {
    if (const auto* submit = std::get_if<Submit>(&message))
      last_sent_ = {door, std::get<GatewayRequest>(submit->request).order};
    node_.send_to_door(door, message);
  }
  void close(DoorId door) override { node_.hang_up(door); }

  OutboxContents recover() override {
    if (disk_.is_damaged) return {};
    OutboxContents contents{.next_id = disk_.next_id, .state = disk_.state};
    for (const auto& [id, transfer] : disk_.transfers) contents.transfers.push_back(transfer);
    return contents;
  }

  void save(std::span<const Transfer> transfers, std::function<void()> saved) override {
    save_releases({}, transfers, std::move(saved));
  }

  void save_releases(std::span<const Transfer> held, std::span<const Transfer> transfers,
                     std::function<void()> saved) override {
    const TransferId replaced = held.empty() ? 0 : held.front().id;
    if (is_hung_) saved = [] {};
    const auto write = [this, replaced, key = saving_.back(), transfer = transfers.front()] {
      disk_.transfers.erase(replaced);
      owner_.write(disk_, writer_, key, transfer);
      saving_.pop_front();
    };
    runtime_.submit(Queue::log, write, std::move(saved));
  }

  void save_state(const OutboxState& state, std::function<void()> saved) override {
    runtime_.submit(Queue::log, [this, state] { disk_.state = state; }, std::move(saved));
  }

  void forget(TransferId id) override {
    if (stage_.random().percent(70)) disk_.transfers.erase(id);
  }

  void has_saved(TransferId id, Origin origin, std::function<void(Expected<bool>)> done) override {
    const auto found = disk_.origins.find(id);
    const bool is_saved = found != disk_.origins.end() && found->second == origin;
    runtime_.submit(Queue::log, [] {}, [=] { done(is_saved); });
  }

  bool is_durable() const override { return !disk_.is_bench; }

  std::optional<Error> damage() const override {
    return disk_.is_damaged ? std::optional(Error{"the outbox is damaged"}) : std::nullopt;
  }

  GatewayFaults& owner_;
  Stage& stage_;
  Disk& disk_;
  FakeRuntime runtime_;
  FakeNode node_;
  Trust trust_;
  Gateway gateway_;
  u64 writer_ = ++owner_.writers_;
  std::optional<std::pair<DoorId, GatewayOrder>> last_sent_;
  std::deque<Key> saving_;
  std::set<TransferId> released_;
  bool is_hung_ = false;
  bool has_finished_ = false;
};

GatewayFaults::GatewayFaults(World& world)
    : world_(world), random_(world.stage.random()), id_(static_cast<GatewayId>(world.members.size())) {
  if (!world.plan.has_careless_member) return;
  has_healed_ = false;
  for (Machine& machine : machines_) start(machine);
  act_later();
}

GatewayFaults::~GatewayFaults() = default;

void GatewayFaults::write(Disk& disk, u64 writer, Key key, const Transfer& transfer) {
  highest_id_ = std::max(highest_id_, transfer.id);
  disk.transfers[transfer.id] = disk.keys[key] = transfer;
  disk.origins[transfer.id] = transfer.origin;
  disk.next_id = transfer.id + 1;
  taken_[{transfer.origin, transfer.id}] = {key, {transfer, world_.stage.now()}};
  std::erase_if(paying_outboxes_, [&](const auto& one) { return one.first == writer; });
  paying_outboxes_.emplace_front(writer, disk);
  outboxes_tried_ = 0;
}

void GatewayFaults::act_later() {
  // Now and then at once, while the last order is still under way.
  const Duration longest = random_.one_of<Duration>({4 * world_.plan.weather.longest_delay, 200ms});
  world_.stage.scheduler.after(random_.between(0us, longest), [this] {
    if (world_.stage.now() >= world_.storm_ends || next_key_ >= most_keys) return heal();
    Machine& machine = machines_[random_.below(machines_.size())];
    const bool is_serving = machine.process && !machine.process->is_refusing();
    // The backups that pass the ledger's check are the dangerous ones, so most are recent and of a good
    // outbox.
    if (is_serving) backups_.push_back(machine.disk);
    if (machine.process && machine.process->is_bench()) {
      if (machine.process->has_finished() || random_.percent(10)) start(machine);
    } else if (machine.process && machine.process->is_hung()) {
      run_bench(machine);
    } else if (!machine.process || random_.percent(is_serving ? 20 : 50)) {
      strike(machine);
    } else if (machine.process->holds_payments() && random_.percent(60)) {
      machine.process->see_to_held();
    } else if (random_.percent(10) && machine.process->pay_and_be_restored(next_key_)) {
      ++next_key_;
    } else if (next_key_ > 0 && random_.percent(55)) {
      machine.process->post(next_key_ - 1 - random_.below(std::min<u64>(next_key_, 4)));
    } else {
      if (is_serving && machine.process->is_started() && random_.percent(10)) machine.process->hang();
      if (machine.process->post(next_key_)) ++next_key_;
    }
    act_later();
  });
}

void GatewayFaults::strike(Machine& machine) {
  const auto note = [&](std::string_view what) {
    world_.stage.note("machine {} of gateway {}: {}", &machine - machines_.data(), id_, what);
    world_.stage.count(what);
  };
  const bool is_refusing = machine.process && machine.process->is_refusing();
  machine.process.reset();
  const u64 choice = random_.below(100);
  if (is_refusing && choice < 30) {
    note("good outboxes sought");
    return try_an_outbox_that_paid(machine);
  }
  if (choice < 60) {
    note("outboxes restored or copied");
    machine.disk = backups_[backups_.size() - 1 - random_.below(std::min<u64>(backups_.size(), 4))];
  } else if (choice < 65) {
    note("outboxes lost");
    machine.disk = {};
  } else if (choice < 70) {
    note("outboxes damaged");
    machine.disk.is_damaged = true;
  }
  if (random_.percent(85)) start(machine);
}

void GatewayFaults::start(Machine& machine) {
  machine.process = std::make_unique<Process>(*this, machine.disk);
}

// It spends the ids of what waits in every outbox, and puts none of them behind the ledger.
void GatewayFaults::run_bench(Machine& machine) {
  world_.stage.note("machine {} of gateway {}: runs bench", &machine - machines_.data(), id_);
  world_.stage.count("runs of bench");
  machine.process.reset();
  machine.bench = {.next_id = highest_id_ + 1, .is_bench = true};
  machine.process = std::make_unique<Process>(*this, machine.bench);
}

void GatewayFaults::try_an_outbox_that_paid(Machine& machine) {
  // As the guide says, every other process is stopped first.
  for (Machine& one : machines_) one.process.reset();
  machine.disk = paying_outboxes_.empty()
                     ? Disk{}
                     : paying_outboxes_[outboxes_tried_++ % paying_outboxes_.size()].second;
  start(machine);
}

void GatewayFaults::heal() {
  Machine& machine = machines_[0];
  if (has_healed_) return machine.process.reset();
  if (!last_key_ || machine.process->is_refusing()) try_an_outbox_that_paid(machine);
  last_key_ = next_key_;
  machine.process->post(*last_key_);
  world_.stage.scheduler.after(machine.process->is_started() ? 1000ms : 100ms, [this] { heal(); });
}

Expected<> GatewayFaults::check(std::span<const JournalEntry> journal) {
  if (!world_.plan.has_careless_member) return {};
  std::map<Key, Position> paid;
  for (Position position = 0; position < journal.size(); ++position) {
    const JournalEntry& entry = journal[position];
    if (entry.kind != EntryKind::transfer || entry.gateway != id_) continue;
    const auto taken = taken_.find({entry.origin, entry.id});
    if (taken == taken_.end()) return failure("entry {} is a payment that nobody saved", position);
    if (!paid.emplace(taken->second.key, position).second)
      return failure("key {} of gateway {} was paid twice", taken->second.key, id_);
    world_.record.sent[{id_, entry.id}] = taken->second.sent;
  }
  for (const auto& [key, reply] : told_) {
    const auto found = paid.find(key);
    const bool is_paid = found != paid.end();
    bool is_true = true;
    if (reply.fate == Fate::decided) {
      is_true =
          is_paid && found->second == reply.position && journal[reply.position].outcome == reply.outcome;
    } else if (reply.fate == Fate::held) {
      is_true = !is_paid || journal[found->second].transfer() != reply.transfer;
    } else if (reply.fate != Fate::unknown) {
      is_true = !is_paid;
    }
    if (!is_true) return failure("key {} of gateway {} was wrongly told {}", key, id_, to_string(reply.fate));
  }
  return {};
}

}  // namespace keelhold::sim
