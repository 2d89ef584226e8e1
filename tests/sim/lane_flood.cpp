#include "sim/lane_flood.hpp"

#include "sim/payments.hpp"

namespace keelhold::sim {
namespace {

constexpr GatewayId stranger = 99;   // any key makes a request authentic
constexpr u8 first_forged_slot = 4;  // above those of the seat's own doors
constexpr u64 full_credit = limits::lane_bytes / limits::batch_bytes + 1;

}  // namespace

void mute_door(Stage& stage, Process& door) {
  stage.note("the attacker takes {}", name_of(door.lease()));
  stage.count("doors taken over");
  stage.watch.note_stolen(door.lease());
  door.hooks.send_to_peer = [](PeerId /*peer*/, const PeerMessage& /*message*/) {};
  door.hooks.from_caller = [](const ToDoor& /*message*/) { return false; };
}

FakeNode* LaneFlood::Writer::node() const {
  if (forged) return &forged->node;
  Process* door = room->process();
  return door != nullptr && door->lease().terms.key == key ? &door->node() : nullptr;
}

// Full batches are slow to simulate, so most floods are short.
LaneFlood::LaneFlood(HeldSeats& held)
    : held_(held),
      starved_(held.draw(held.honest,
                         held.random.percent(30) ? 0 : held.random.between(1, held.stage.cluster().f()))),
      batches_left_(held.random.one_of<u64>({12, 12, 24, 90})) {
  Random& random = held.random;
  const Duration step = 20ms + 6 * held.world.plan.weather.longest_delay;
  opens_at_ = held.stage.now() + step;
  fills_from_ = opens_at_ + step;
  lists_from_ = random.percent(70) ? fills_from_ + random.between(100ms, 900ms) : Time{};
  ends_at_ = fills_from_ + 1s;
  if (random.percent(5)) {
    batches_left_ = std::numeric_limits<u64>::max();
    ends_at_ += 5s;
  }

  const SeatBits taken = held.seats | held.draw(held.honest, random.below(held.honest.count() - 1));
  for (Seat seat = 0; seat < held.world.seats.size(); ++seat) {
    if (taken[seat]) take_doors(seat);
  }
  const auto most = static_cast<u8>(limits::lanes_per_seat - first_forged_slot);
  for (const Process* replica : held.replicas()) {
    if (held.world.plan.stalling->has_wardens) forge_doors(*replica, batches_left_ > 24 ? most : 4);
  }
  requests_.assign(4, idle_transfers(held.stage.keys, stranger, 1024));
  requests_.push_back(idle_transfers(held.stage.keys, stranger, 480));
  held.stage.note("the attacker floods {} lanes, and starves seats {:#x}", writers_.size(),
                  starved_.to_ulong());
}

void LaneFlood::take_doors(Seat seat) {
  for (const SeatMachines::Room& room : held_.world.seats[seat]->doors()) {
    Process* door = room.process();
    if (door == nullptr || held_.stage.watch.is_stolen(door->lease())) continue;
    mute_door(held_.stage, *door);
    writers_.push_back({LaneForger(door->lease()), door->lease().terms.key, room, nullptr, full_credit});
  }
}

// Two lanes use up a seat's room. Each other lane's next batch is taken all the same.
void LaneFlood::forge_doors(const Process& replica, u8 count) {
  LeaseTerms terms = replica.lease().terms;
  terms.role = Role::door;
  for (u8 index = 0; index < count; ++index) {
    terms.slot = first_forged_slot + index;
    auto door = std::make_unique<ForgedProcess>(held_.stage, terms);
    writers_.push_back(
        {LaneForger(door->identity.lease), {}, std::nullopt, std::move(door), index < 2 ? full_credit : 1});
    held_.stage.count("doors leased by stolen wardens");
  }
}

bool LaneFlood::step() {
  const Time now = held_.stage.now();
  for (Writer& writer : writers_) {
    FakeNode* node = writer.node();
    if (node == nullptr || now < opens_at_) continue;
    if (now >= ends_at_) {
      if (writer.room) writer.room->host->crash(writer.room->bay, "the attacker has left it");
    } else if (!std::exchange(writer.has_opened, true)) {
      const SharedBatch batch =
          writer.lane.append(held_.epoch, {held_.stage.keys.read_request(stranger, {ReadMember{}})});
      tell(*node, ~SeatBits{}, OrderingMessage(batch));
    } else if (now >= fills_from_ && batches_left_ > 0 && writer.lane.unexecuted(held_) < writer.credit) {
      --batches_left_;
      tell(*node, ~starved_, OrderingMessage(writer.lane.append(held_.epoch, requests_)));
      held_.stage.count("full batches in floods");
    }
  }
  return now < ends_at_;
}

}  // namespace keelhold::sim
