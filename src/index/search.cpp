#include "index/search.hpp"

#include <boost/unordered/unordered_flat_set.hpp>

#include "client/text_forms.hpp"
#include "gateway/entry_json.hpp"

namespace keelhold {
namespace {

using enum EventIndex::Order;

// About a third of a second. Two common values that never meet would otherwise read the whole index at once.
constexpr u64 max_blocks_per_page = 8192;
constexpr std::size_t max_returns_per_hit = 10;

// An offer has the texts, but only its acceptance has the account that it went into.
bool may_find_accepted_offers(const EventFilter& filter) {
  return filter.account && !filter.is_open_hold &&
         (filter.reference || filter.end_to_end_id || filter.customer);
}

Expected<bool> touches(const EventIndex& index, SequenceNumber sequence, const IndexedEvent& event,
                       AccountId account) {
  bool has_it = event.debit == account || event.credit == account;
  if (has_it || !event.places_hold()) return has_it;
  const std::array ends{IndexTerm{IndexField::ended_hold, {event.position}}};
  const auto take = [&](SequenceNumber /*sequence*/, const IndexedEvent& end) {
    has_it = end.credit == account;
    return false;
  };
  KEELHOLD_TRY(index.scan({sequence, index.size()}, ends, oldest_first, take));
  return has_it;
}

// The rarest first, since a run is left as soon as no block remains.
std::vector<IndexTerm> terms_of(const EventFilter& filter) {
  std::vector<IndexTerm> terms;
  if (filter.end_to_end_id)
    terms.push_back({IndexField::end_to_end_id, {text_key(bytes_of(*filter.end_to_end_id))}});
  if (filter.reference) terms.push_back({IndexField::reference, {text_key(*filter.reference)}});
  if (filter.original) terms.push_back({IndexField::original, {*filter.original}});
  // The key may have come since the event was indexed.
  if (filter.customer)
    terms.push_back({IndexField::customer, {text_key(bytes_of(*filter.customer)), unreadable_envelope}});
  if (filter.amount) terms.push_back({IndexField::amount, {*filter.amount}});
  if (filter.account && !may_find_accepted_offers(filter))
    terms.push_back({IndexField::account, {*filter.account}});
  if (filter.signer) terms.push_back({IndexField::signer, {*filter.signer}});
  return terms;
}

// As EventIndex::scan(), newest first, but only over the holds that no later event has ended.
Expected<EventRange> scan_open_holds(const EventIndex& index, const EventRange& range,
                                     std::span<const IndexTerm> terms, const EventIndex::Visit& visit) {
  boost::unordered_flat_set<Position> ended;
  u64 unseen = index.open_holds();
  EventRange rest;
  const auto follow = [&](SequenceNumber sequence, const IndexedEvent& event) {
    if (event.ends_hold()) ended.insert(event.about);
    if (event.ends_hold() || ended.erase(event.position) > 0) return true;
    if (!range.has(sequence) || !meets_all(event, terms) || visit(sequence, event)) return --unseen > 0;
    rest = {range.after, sequence};
    return false;
  };
  const std::array holds{IndexTerm{IndexField::topic, {topic_holds}}};
  if (unseen > 0) KEELHOLD_TRY(index.scan({range.after, index.size()}, holds, newest_first, follow));
  return rest;
}

bool is_false_claim(const PageEntry& event, const EntryNotes& notes) {
  const auto doubt = notes.doubts.find(event.position);
  return doubt != notes.doubts.end() && doubt->second == ReturnDoubt::false_claim;
}

// The events of one page: the hits, and then what followed them.
class Gathering {
 public:
  explicit Gathering(const EventIndex& index) : index_(index) {}

  // Returns what is left of the range.
  Expected<EventRange> find(const Search& search, const EventRange& range) {
    Expected<bool> fits = true;
    const auto take = [&](SequenceNumber sequence, const IndexedEvent& event) {
      if (may_find_accepted_offers(search.filter))
        fits = touches(index_, sequence, event, search.filter.account.value_or(0));
      if (!fits || !*fits) return fits.has_value();
      if (hits_.size() == search.limit) return false;
      hits_.emplace_back();
      events_.push_back(event);
      later_ = {sequence, index_.size()};
      return true;
    };
    const std::vector<IndexTerm> terms = terms_of(search.filter);
    auto rest = search.filter.is_open_hold
                    ? scan_open_holds(index_, range, terms, take)
                    : index_.scan(range, terms, newest_first, take, max_blocks_per_page);
    KEELHOLD_TRY(fits);
    if (rest) KEELHOLD_TRY(find_ends().and_then([&] { return find_returns(); }));
    return rest;
  }

  const std::vector<IndexedEvent>& events() const { return events_; }

  // `proved` has one entry for each of events(). A return that does not agree with its original is none.
  FoundEvents::Hit hit(std::size_t place, std::span<const PageEntry> proved, const EntryNotes& notes) const {
    const Sequels& sequels = hits_[place];
    FoundEvents::Hit hit{.event = proved[place]};
    if (sequels.end) hit.end = proved[*sequels.end];
    for (const std::size_t back : sequels.returns) {
      if (!is_false_claim(proved[back], notes)) hit.returns.push_back(proved[back]);
    }
    // Only a payment by routing number can be returned from another account.
    const bool is_routed = notes.payments.contains(hit.end.value_or(hit.event).position);
    hit.has_more_returns = sequels.from_its_account > max_returns_per_hit ||
                           (is_routed && sequels.from_elsewhere > max_returns_per_hit) ||
                           hit.returns.size() > max_returns_per_hit;
    hit.returns.resize(std::min(hit.returns.size(), max_returns_per_hit));
    return hit;
  }
  std::size_t hits() const { return hits_.size(); }

 private:
  // Places in `events_`.
  struct Sequels {
    std::optional<std::size_t> end;
    std::vector<std::size_t> returns;
    // Claimed returns, by whence they came. Each kind has its own room, so that a stranger's hide none.
    std::size_t from_its_account = 0;
    std::size_t from_elsewhere = 0;
  };
  // Hits, by the position that their sequels name.
  using Subjects = std::multimap<Position, Sequels*>;

  Expected<> find_ends() {
    Subjects holds;
    for (std::size_t place = 0; place < hits_.size(); ++place) {
      if (events_[place].places_hold()) holds.emplace(events_[place].position, &hits_[place]);
    }
    return find_sequels(IndexField::ended_hold, holds, [&](Sequels& hold, const IndexedEvent& end) {
      hold.end = events_.size();
      events_.push_back(end);
    });
  }

  Expected<> find_returns() {
    Subjects payments;
    for (std::size_t place = 0; place < hits_.size(); ++place) {
      const IndexedEvent& paid = events_[hits_[place].end.value_or(place)];
      if (paid.moves_money) payments.emplace(paid.position, &hits_[place]);
    }
    return find_sequels(IndexField::original, payments, [&](Sequels& payment, const IndexedEvent& back) {
      const auto place = static_cast<std::size_t>(&payment - hits_.data());
      const IndexedEvent& paid = events_[payment.end.value_or(place)];
      if (!back.is_ok || back.credit != paid.debit) return;
      if (++(back.debit == paid.credit ? payment.from_its_account : payment.from_elsewhere) >
          max_returns_per_hit)
        return;
      payment.returns.push_back(events_.size());
      events_.push_back(back);
    });
  }

  Expected<> find_sequels(IndexField field, const Subjects& subjects,
                          const std::function<void(Sequels&, const IndexedEvent&)>& take) const {
    if (subjects.empty()) return {};
    std::array terms{IndexTerm{field}};
    for (const auto& [position, hit] : subjects) terms.front().values.push_back(position);
    KEELHOLD_TRY(
        index_.scan(later_, terms, oldest_first, [&](SequenceNumber /*sequence*/, const IndexedEvent& event) {
          for (auto [one, end] = subjects.equal_range(event.about); one != end; ++one)
            take(*one->second, event);
          return true;
        }));
    return {};
  }

  const EventIndex& index_;
  std::vector<Sequels> hits_;
  std::vector<IndexedEvent> events_;
  EventRange later_;  // than the oldest hit
};

// The index knows texts only by short hashes.
bool has_texts(const EventFilter& filter, const PageEntry& event, FoundEvents& found) {
  const Entry entry = decode_view(event.view).value();
  if (filter.reference && entry.reference != *filter.reference) return false;
  if (filter.end_to_end_id && end_to_end_id_of(entry) != *filter.end_to_end_id) return false;
  if (!filter.customer) return true;
  const auto payment = found.notes.payments.find(event.position);
  if (payment == found.notes.payments.end() || !payment->second) return false;
  const std::optional<Parties>& parties = payment->second->parties;
  if (!parties) ++found.unreadable;
  return parties &&
         (parties->creditor.account == *filter.customer || parties->debtor.account == *filter.customer);
}

OrProblem<FoundEvents> answer(const Inquiry& inquiry, const Search& search) {
  const auto period = inquiry.events_of(search.filter.period, inquiry.now);
  KEELHOLD_TRY_READ(period);
  EventRange range = period->range;
  const Bytes question = encode(search.filter);
  if (search.cursor) {
    const auto last = inquiry.numbers_in(*search.cursor, 1, question);
    KEELHOLD_TRY_READ(last);
    range = range.within({0, last->front()});
  }
  Gathering gathering(inquiry.index);
  const auto rest = gathering.find(search, range);
  KEELHOLD_TRY_READ(rest);
  const auto proved = inquiry.prove(gathering.events());
  KEELHOLD_TRY_READ(proved);
  auto notes = inquiry.notes_on(*proved);
  KEELHOLD_TRY_READ(notes);

  FoundEvents found{.member = inquiry.member.member,
                    .notes = std::move(*notes),
                    .complete_to = inquiry.now.sequence,
                    .feed_began = inquiry.feed_began};
  for (std::size_t place = 0; place < gathering.hits(); ++place) {
    if (search.filter.original && is_false_claim((*proved)[place], found.notes)) continue;
    if (has_texts(search.filter, (*proved)[place], found))
      found.hits.push_back(gathering.hit(place, *proved, found.notes));
  }
  if (!rest->is_empty()) found.next_cursor = inquiry.cursor_of(std::array{rest->last}, question);
  return found;
}

}  // namespace

OrProblem<FoundEvents> find_events(BackOffice& office, const Search& search, const Patience& patience) {
  return office.ask(std::nullopt, patience, [&](const Inquiry& inquiry) { return answer(inquiry, search); });
}

JsonObject to_json(const FoundEvents& found) {
  constexpr std::size_t usual_fields = 16;
  const auto fill = [&](JsonObject& json, const PageEntry& event) {
    add_event(json, found.member, event);
    add_notes(json, event.position, found.notes);
  };
  JsonObject body = new_json_object();
  JsonArray& entries = body["entries"].emplace_array();
  for (const FoundEvents::Hit& hit : found.hits) {
    JsonObject& json = append_object(entries, usual_fields);
    fill(json, hit.event);
    if (hit.end) fill(json["end"].emplace_object(), *hit.end);
    if (!hit.returns.empty()) json["returns"].emplace_array();
    for (const PageEntry& back : hit.returns)
      fill(append_object(json.at("returns").as_array(), usual_fields), back);
    if (hit.has_more_returns) json.emplace("more_returns", true);
  }
  add_number(body, "complete_to", found.complete_to);
  if (found.unreadable > 0) body.emplace("unreadable", found.unreadable);
  if (found.feed_began) body.emplace("feed_began", format_time(*found.feed_began));
  if (found.next_cursor) body.emplace("next_cursor", *found.next_cursor);
  return body;
}

}  // namespace keelhold
