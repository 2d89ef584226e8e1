#pragma once

#include <unordered_map>
#include <unordered_set>

#include "base/allowance.hpp"
#include "base/codec.hpp"
#include "net/connection.hpp"
#include "net/fair_inbox.hpp"
#include "protocol/link_pace.hpp"

namespace keelhold {

enum class WhenFull : u8 { drop_message, close };

struct CarrierRules {
  FrameLimits frames;
  WhenFull when_send_queue_is_full = WhenFull::close;
  InboxLimits inbox;
  // Of all connections together. Above it, the account that holds the most loses its heaviest.
  std::size_t buffered_bytes = 0;
  // What the kernel holds for this account's connections counts too. It is for one that can have any number.
  std::optional<u32> open_account;
  // If given, empty frames keep an idle connection alive, and one that stays silent this long is closed.
  std::optional<Duration> silence_limit;
  std::optional<ReadingPace> pace;
  // Without one it runs on the logic's, which saves two wake-ups for each message that is answered. Only the
  // pace then bounds what a connection can make the logic's thread do.
  bool has_own_thread = true;
  // If given, delivery goes on beyond its slice while more accounts than this have messages, since one of them is
  // honest. With one slice in each turn, a logic that is short of time falls behind them without bound.
  // It needs a carrier without a thread, which reads nothing more meanwhile.
  std::optional<std::size_t> faulty_accounts;
  // Of that thread.
  Duration least_turn{};  // see EventLoop, for the next two as well
  Duration slot{};
  Duration slot_lead{};
  Priority priority = Priority::normal;
};

// Carries connections for a logic thread. It reads, decodes and writes, and encodes too unless `Outgoing` is
// SharedBytes. Its public part belongs to the logic thread, where the handlers run as well.
template <class Incoming, class Outgoing>
class Carrier {
 public:
  using Id = u64;  // of a connection, chosen by the caller
  // A new connection starts no better off than the worst of its account, or calling again would beat the
  // pace. When memory runs short, a connection of the account that holds the most is closed.
  using Account = u32;
  // What a message takes from its connection's pace, besides its frame and bytes. Called on the carrier's
  // thread.
  using Price = std::function<Duration(const Incoming&)>;

  // They may still be called for a connection after close().
  struct Handlers {
    std::function<void(Id, Incoming)> on_message;
    std::function<void(Id, const Error&)> on_closed;
    // If given, a message that is longer than this counts as malformed. Called on any thread.
    std::function<std::size_t(const Incoming&)> most_bytes;
    // If given, hears of the first message of each connection that is dropped because its queue is full.
    std::function<void(Id)> on_overflow;
  };

  Carrier(std::string name, EventLoop& logic, const CarrierRules& rules, Handlers handlers)
      : logic_(logic), rules_(rules), handlers_(std::move(handlers)), inbox_(rules.inbox) {
    KEELHOLD_ASSERT(rules.has_own_thread ? !rules.faulty_accounts : rules.pace.has_value());
    if (rules.has_own_thread) thread_.emplace(std::move(name), rules.priority);
    on_own_loop([this] {
      if (thread_) {
        loop().set_least_turn(rules_.least_turn);
        loop().set_slots(rules_.slot, rules_.slot_lead);
      }
      sweep_timer_.emplace(loop(), [this] { sweep(); });
      sweep();
    });
  }

  ~Carrier() {
    if (thread_) thread_->join();
  }

  void attach(Id id, Session session, Account account = 0, Price price = {}) {
    on_own_loop([this, id, account, price = std::move(price),
                 held = std::make_shared<Session>(std::move(session))] {
      FrameHandlers handlers{[this, id](ByteView frame) { on_frame(id, frame); },
                             [this, id](const Error& reason) { end(id, reason); }};
      if (rules_.pace) handlers.on_scraps = [this, id](std::size_t count) { on_scraps(id, count); };
      handlers.on_holding = [this, id] { holders_.insert(id); };
      holders_.insert(id);
      Line& line =
          lines_.try_emplace(id, loop(), std::move(*held), rules_.frames, std::move(handlers)).first->second;
      line.price = price;
      inherit(line, account);
    });
  }

  void move_to(Id id, Account account) {
    on_own_loop([this, id, account] {
      Line* line = find(id);
      if (line == nullptr) return;
      --lines_of_[line->account];
      inherit(*line, account);
      holders_.insert(id);
    });
  }

  // From now on, what the kernel holds for the connection counts too, whatever its account.
  void count_kernel_bytes(Id id) {
    on_own_loop([this, id] {
      if (Line* line = find(id)) line->counts_kernel_bytes = true;
      holders_.insert(id);
    });
  }

  // What the logic sends in one turn is written together.
  void send(Id id, Outgoing message) { enqueue({id, std::move(message)}); }
  void close(Id id) { enqueue({id, std::nullopt}); }

  // What has been read already is still delivered.
  void rest(Id id, Time until) {
    on_own_loop([this, id, until] {
      if (Line* line = find(id)) rest(*line, until);
    });
  }

  // Something large has been asked for, so the quicker pace holds until then.
  void await_bulk(Id id, Time until) {
    on_own_loop([this, id, until] {
      if (Line* line = find(id)) line->bulk_awaited_until = until;
    });
  }

  // Only for a carrier without a thread of its own. Nothing once the connection has ended.
  std::optional<LinkObservation> totals(Id id) {
    KEELHOLD_ASSERT(!thread_);
    const Line* line = find(id);
    return line != nullptr ? std::optional(line->connection.totals()) : std::nullopt;
  }

 private:
  static constexpr Duration sweep_period = 250ms;
  // The logic's poll, and its other sources of events, get their turn at least this often.
  static constexpr Duration delivery_slice = 500us;
  static constexpr std::size_t items_per_round = 64;
  // A longer frame could take milliseconds to decode, so it is not done where other connections would wait.
  static constexpr std::size_t quick_frame_bytes = 64 * kib;
  // Decoding a batch hashes it twice, at about 3 ns a byte. On the logic's thread or a prompt one, that may take
  // a thirtieth of the time for each account, which is above a seat's part of the peak. Votes are too short to count.
  static constexpr std::size_t vote_frame_bytes = 1 * kib;
  static constexpr std::size_t bytes_decoded_in_place_per_microsecond = 10;
  static constexpr Duration decoding_burst = 20ms;
  static constexpr std::size_t decoder_threads = 4;
  // What a frame may decode to. The densest long one is a batch of reads, at a little over 8 times its size.
  static constexpr std::size_t memory_per_byte = 10;
  static constexpr std::size_t spare_memory = 1 * mib;
  // So that no account takes them all, and no one connection all of its account's.
  static constexpr std::size_t decoders_per_account = 2;
  // Reading a few frames at a time would cost more than the frames.
  static constexpr Duration least_rest = 5ms;

  using Event = Expected<Incoming>;  // an error ends the connection

  struct Decoded {
    Event event;
    std::size_t cost = 0;
  };

  struct Order {
    Id id = 0;
    std::optional<Outgoing> message;  // nothing means "close"
  };

  struct Line {
    Line(EventLoop& loop, Session session, FrameLimits limits, FrameHandlers handlers)
        : version(session.version), connection(loop, std::move(session), limits, std::move(handlers)) {}

    bool is_reading() const { return !held && !rest && undecoded.empty(); }
    void update_reading() { connection.set_reading(is_reading()); }

    std::size_t undecoded_bytes() const {
      std::size_t bytes = 0;
      for (const SharedBytes& frame : undecoded) bytes += frame->size();
      return bytes;
    }

    codec::Version version;
    Connection connection;
    std::list<SharedBytes> undecoded;  // the first is for a decoder, and the rest keep their place behind it
    bool held = false;                 // by the inbox
    Account account = 0;
    Allowance allowance{ReadingPace::most_saved};
    Price price;
    Time bulk_awaited_until;
    std::unique_ptr<Timer> rest;  // while the allowance is spent, or the logic wants it so
    bool sent_since_sweep = false;
    bool has_overflowed = false;
    bool counts_kernel_bytes = false;
    Duration silence{};  // counted in sweeps, so that a pause of this process is not held against the peer
  };

  // Frames wait with their lines, so they go when those do.
  struct Decoding {
    std::size_t running = 0;
    std::deque<Id> waiting;
    Allowance in_place{decoding_burst};
  };

  // On the logic's thread.

  // A task that does nothing if the carrier has gone by then.
  std::function<void()> while_alive(void (Carrier::*method)()) {
    return [this, method, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) (this->*method)();
    };
  }

  void on_own_loop(auto task) { thread_ ? loop().post(std::move(task)) : task(); }

  void enqueue(Order order) {
    if (!thread_) return carry_out(order);
    if (outbox_.empty()) logic_.defer(while_alive(&Carrier::hand_over));
    outbox_.push_back(std::move(order));
  }

  void hand_over() {
    loop().post([this, orders = std::exchange(outbox_, {})] {
      for (const Order& order : orders) carry_out(order);
    });
  }

  void deliver() {
    const Time slice_end = logic_.now() + delivery_slice;
    do {
      std::unique_lock lock(inbox_mutex_);
      auto round = inbox_.take_round(items_per_round);
      const bool more = delivery_due_ = !inbox_.empty();
      lock.unlock();
      for (const Id id : round.released) on_own_loop([this, id] { release(id); });
      for (auto& [id, event] : round.items) {
        event ? handlers_.on_message(id, std::move(*event)) : handlers_.on_closed(id, event.error());
      }
      if (!more) return;
    } while (logic_.now() < slice_end || has_honest_message());
    logic_.before_poll(while_alive(&Carrier::deliver));
  }

  bool has_honest_message() const {
    return rules_.faulty_accounts && inbox_.has_items_of_more_than(*rules_.faulty_accounts);
  }

  // On the carrier's thread, if it has one.

  EventLoop& loop() { return thread_ ? thread_->loop() : logic_; }

  Line* find(Id id) {
    const auto found = lines_.find(id);
    return found == lines_.end() ? nullptr : &found->second;
  }

  void carry_out(const Order& order) {
    Line* line = find(order.id);
    if (line == nullptr) return;
    if (!order.message) return remove(order.id);
    if (!exists_in(*order.message, line->version)) return;
    line->sent_since_sweep = true;
    if (line->connection.send(frame_of(*order.message, line->version))) return;
    if (rules_.when_send_queue_is_full == WhenFull::close)
      return end(order.id, {"it does not read what it is sent"});
    if (std::exchange(line->has_overflowed, true) || !handlers_.on_overflow) return;
    logic_.post([this, id = order.id, alive = std::weak_ptr(alive_)] {
      if (!alive.expired()) handlers_.on_overflow(id);
    });
  }

  ByteView frame_of(const Outgoing& message, codec::Version version) {
    if constexpr (std::is_same_v<Outgoing, SharedBytes>) {
      return *message;
    } else {
      encoded_.clear();
      append_encoded(encoded_, message, version);
      return encoded_;
    }
  }

  Decoded decode_frame(ByteView frame, codec::Version version) const {
    Incoming message;
    const std::size_t allowance =
        std::min(codec::Reader(frame).memory_left(), memory_per_byte * frame.size() + spare_memory);
    codec::Reader reader(frame, allowance, version);
    const bool is_well_formed = reader.read(message) && reader.at_end();
    const std::size_t cost = sizeof(Event) + allowance - reader.memory_left();
    if (!is_well_formed) return {failure("it sent a malformed message"), cost};
    if (handlers_.most_bytes && frame.size() > handlers_.most_bytes(message)) {
      return {failure("it sent a message that is too long for its kind"), cost};
    }
    return {std::move(message), cost};
  }

  void on_frame(Id id, ByteView frame) {
    Line& line = *find(id);
    line.silence = {};
    if (frame.empty() && rules_.silence_limit) return keep_pace(line, 0);
    if (line.undecoded.empty() && may_decode_in_place(line, frame.size()))
      return accept(id, decode_frame(frame, line.version));
    line.undecoded.push_back(std::make_shared<const Bytes>(frame.begin(), frame.end()));
    holders_.insert(id);
    line.update_reading();
    if (line.undecoded.size() == 1) decode_elsewhere(id, line.account);
  }

  // If so, the account has been charged for it.
  bool may_decode_in_place(const Line& line, std::size_t bytes) {
    if (bytes > quick_frame_bytes) return false;
    if ((thread_ && rules_.priority != Priority::prompt) || bytes <= vote_frame_bytes) return true;
    Allowance& allowance = decoding_[line.account].in_place;
    const Time now = loop().now();
    if (!allowance.allows(now)) return false;
    allowance.spend(now, Duration(bytes / bytes_decoded_in_place_per_microsecond));
    return true;
  }

  void keep_pace(Line& line, std::size_t bytes) {
    if (rules_.pace) charge(line, rules_.pace->cost_of(bytes, loop().now() < line.bulk_awaited_until));
  }

  void on_scraps(Id id, std::size_t count) {
    charge(*find(id), rules_.pace->per_frame * static_cast<Duration::rep>(count));
  }

  void inherit(Line& line, Account account) {
    line.account = account;
    const Duration owed = std::min(owed_until_[account] - loop().now(), ReadingPace::most_inherited);
    ++lines_of_[account];
    if (owed > -ReadingPace::most_saved) spend(line, ReadingPace::most_saved + owed);
  }

  void charge(Line& line, Duration cost) {
    spend(line, rules_.pace->is_per_account ? cost * lines_of_[line.account] : cost);
  }

  void spend(Line& line, Duration cost) {
    const Time now = loop().now();
    line.allowance.spend(now, cost);
    Time& owed_until = owed_until_[line.account];
    owed_until = std::max(owed_until, line.allowance.free_at());
    if (!line.allowance.allows(now)) rest(line, line.allowance.free_at() + least_rest);
  }

  void rest(Line& line, Time until) {
    if (!line.rest) {
      line.rest = std::make_unique<Timer>(loop(), [&line] {
        line.rest.reset();
        line.update_reading();
      });
    }
    line.rest->set(until);
    line.update_reading();
  }

  void decode_elsewhere(Id id, Account account) {
    decoding_[account].waiting.push_back(id);
    start_decoders(account);
  }

  void start_decoders(Account account) {
    Decoding& decoding = decoding_[account];
    for (; !decoding.waiting.empty() && decoding.running < decoders_per_account;
         decoding.waiting.pop_front()) {
      const Id id = decoding.waiting.front();
      const Line* line = find(id);
      if (line == nullptr) continue;
      ++decoding.running;
      decoders_.submit([this, id, account, frame = line->undecoded.front(), version = line->version] {
        loop().post([this, id, account, decoded = decode_frame(*frame, version),
                     alive = std::weak_ptr(alive_)]() mutable {
          if (alive.expired()) return;
          --decoding_[account].running;
          on_decoded(id, std::move(decoded));
          start_decoders(account);
        });
      });
    }
  }

  void on_decoded(Id id, Decoded decoded) {
    while (find(id) != nullptr) {
      accept(id, std::move(decoded));
      Line* line = find(id);
      if (line == nullptr) return;
      line->undecoded.pop_front();
      if (line->undecoded.empty()) return line->update_reading();
      const SharedBytes& next = line->undecoded.front();
      if (!may_decode_in_place(*line, next->size())) return decode_elsewhere(id, line->account);
      decoded = decode_frame(*next, line->version);
    }
  }

  void accept(Id id, Decoded decoded) {
    keep_pace(*find(id), decoded.cost);
    if (!decoded.event) return end(id, decoded.event.error());
    if (Line& sender = *find(id); sender.price) charge(sender, sender.price(*decoded.event));
    make_room();
    Line* line = find(id);
    if (line == nullptr || push(id, line->account, std::move(decoded))) return;
    line->held = true;
    line->update_reading();
  }

  // No message is lost unless its connection ends too.
  void make_room() {
    const std::lock_guard lock(inbox_mutex_);
    while (inbox_.is_full())
      remove(inbox_.shed_heaviest(failure("it had the most waiting when memory ran short")));
  }

  void end(Id id, const Error& reason) {
    push(id, find(id)->account, {tl::unexpected(reason)});
    remove(id);
  }

  // What never became a message was work to read all the same.
  void remove(Id id) {
    Line* line = find(id);
    if (line == nullptr) return;
    keep_pace(*line, line->connection.partly_read_bytes() + line->undecoded_bytes());
    --lines_of_[line->account];
    lines_.erase(id);
  }

  // False if the connection must be held back.
  bool push(Id id, Account account, Decoded decoded) {
    std::unique_lock lock(inbox_mutex_);
    const bool may_go_on = inbox_.push(id, std::move(decoded.event), decoded.cost, account);
    const bool logic_knows = std::exchange(delivery_due_, true);
    lock.unlock();
    if (logic_knows) {
      if (untold_ > 0 && ++untold_ == items_per_round) tell_logic();
    } else if (thread_) {
      // Or the logic would keep up, and be woken anew for every few messages.
      untold_ = 1;
      loop().defer([this] { tell_logic(); });
    } else {
      logic_.before_poll(while_alive(&Carrier::deliver));
    }
    return may_go_on;
  }

  void tell_logic() {
    if (std::exchange(untold_, 0) > 0) logic_.post_unhurried(while_alive(&Carrier::deliver));
  }

  void release(Id id) {
    if (Line* line = find(id)) {
      line->held = false;
      line->update_reading();
    }
  }

  void sweep() {
    if (rules_.silence_limit) keep_alive();
    shed_buffers();
    sweep_timer_->set(loop().now() + sweep_period);
  }

  void keep_alive() {
    std::vector<Id> silent;
    for (auto& [id, line] : lines_) {
      if (!std::exchange(line.sent_since_sweep, false)) line.connection.send({});
      if (line.is_reading()) line.silence += sweep_period;
      if (line.silence > *rules_.silence_limit) silent.push_back(id);
    }
    for (const Id id : silent) end(id, {"it fell silent"});
  }

  // By account, or many light connections would outlast an honest one with a single large frame.
  void shed_buffers() {
    struct Holdings {
      std::size_t bytes = 0;
      std::vector<std::pair<std::size_t, Id>> lines;
    };
    std::map<Account, Holdings> accounts;
    std::size_t total = 0;
    for (const Id id : std::exchange(holders_, {})) {
      const Line* line = find(id);
      if (line == nullptr) continue;
      const bool counts_kernel_bytes = line->counts_kernel_bytes || line->account == rules_.open_account;
      const std::size_t bytes = line->connection.buffered_bytes() + line->undecoded_bytes() +
                                (counts_kernel_bytes ? line->connection.kernel_bytes() : 0);
      if (bytes > 0 || counts_kernel_bytes) holders_.insert(id);
      if (bytes == 0) continue;
      Holdings& holdings = accounts[line->account];
      holdings.bytes += bytes;
      holdings.lines.emplace_back(bytes, id);
      total += bytes;
    }
    if (total <= rules_.buffered_bytes) return;
    for (auto& [account, holdings] : accounts) std::ranges::sort(holdings.lines);
    while (total > rules_.buffered_bytes) {
      Holdings& most =
          std::ranges::max_element(accounts, {}, [](const auto& one) { return one.second.bytes; })->second;
      const auto [bytes, id] = most.lines.back();
      most.lines.pop_back();
      most.bytes -= bytes;
      total -= bytes;
      end(id, {"it held the most memory when memory ran short"});
    }
  }

  EventLoop& logic_;
  const CarrierRules rules_;
  const Handlers handlers_;
  const std::shared_ptr<bool> alive_ = std::make_shared<bool>();
  std::vector<Order> outbox_;

  std::mutex inbox_mutex_;
  FairInbox<Event> inbox_;
  bool delivery_due_ = false;

  std::optional<LoopThread> thread_;
  std::unordered_map<Id, Line> lines_;
  // The lines that may hold memory. Looking at all of 10,000 would hold up their thread for 10 ms.
  std::unordered_set<Id> holders_;
  std::unordered_map<Account, Time> owed_until_;
  std::unordered_map<Account, int> lines_of_;
  std::unordered_map<Account, Decoding> decoding_;
  std::size_t untold_ = 0;  // messages in the inbox of which the logic has not heard
  Bytes encoded_;
  std::optional<Timer> sweep_timer_;
  WorkerPool decoders_{"decode", Priority::normal, decoder_threads};
};

}  // namespace keelhold
