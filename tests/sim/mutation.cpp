#include "sim/mutation.hpp"

#include <limits>

namespace keelhold::sim {
namespace {

using fakes::Random;

template <class T>
void change(T& value, Random& random);

u64 changed_number(u64 value, Random& random) {
  constexpr u64 most = std::numeric_limits<u64>::max();
  if (random.percent(60)) return random.one_of({value + 1, value - 1, value + random.below(12), value / 2});
  return random.one_of<u64>({0, 1, value + 1000, u64{1} << 60, most / 2, most / 2 + 1, most - 1, most});
}

Duration changed_duration(Duration value, Random& random) {
  const auto count = static_cast<u64>(value.count());
  const u64 step = random.one_of<u64>({1000, 1'000'000, 3'600'000'000});
  return Duration(random.one_of({count + step, count - step, changed_number(count, random)}));
}

template <class T>
void change_sequence(T& sequence, Random& random) {
  if (sequence.empty()) return;
  const auto at = sequence.begin() + static_cast<std::ptrdiff_t>(random.below(sequence.size()));
  switch (random.below(8)) {
    case 0:
      return sequence.clear();
    case 1:
      return static_cast<void>(sequence.erase(at));
    case 2:
      return sequence.push_back(typename T::value_type(*at));
    case 3:
      return std::iter_swap(at, sequence.begin());
    default:
      return change(*at, random);
  }
}

template <class T>
void change(T& value, Random& random) {
  if constexpr (std::is_same_v<T, bool>) {
    value = !value;
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(random.between(0, static_cast<u64>(highest(T{}))));
  } else if constexpr (std::is_integral_v<T>) {
    value = static_cast<T>(changed_number(static_cast<u64>(value), random));
  } else if constexpr (std::is_same_v<T, IpAddress>) {
    value = static_cast<u32>(changed_number(value.v4(), random));
  } else if constexpr (std::is_same_v<T, Duration>) {
    value = changed_duration(value, random);
  } else if constexpr (std::is_same_v<T, Time>) {
    value = Time(changed_duration(value.time_since_epoch(), random));
  } else if constexpr (codec::is_byte_array<T>) {
    random.pick(value) ^= 1;
    if (random.percent(10)) value = {};
  } else if constexpr (codec::is_a<T, std::vector> || std::is_same_v<T, std::string>) {
    change_sequence(value, random);
  } else if constexpr (codec::is_a<T, std::optional>) {
    if (value && random.percent(75)) return change(*value, random);
    value.reset();
  } else if constexpr (std::is_same_v<T, Batch>) {
    BatchHeader header = value;
    std::vector<Request> requests = value.requests();
    random.percent(20) ? change(requests, random) : change(header, random);
    value = Batch(header, requests);
  } else if constexpr (codec::is_a<T, std::shared_ptr>) {
    auto copy = *value;
    change(copy, random);
    value = std::make_shared<typename T::element_type>(std::move(copy));
  } else if constexpr (codec::is_a<T, std::variant>) {
    std::visit([&](auto& alternative) { change(alternative, random); }, value);
  } else if constexpr (!std::is_empty_v<T>) {
    u64 skip = random.below(boost::pfr::tuple_size_v<T>);
    boost::pfr::for_each_field(value, [&](auto& field) {
      if (skip-- == 0) change(field, random);
    });
  }
}

struct Signer {
  const Cluster& cluster;
  const Identity& identity;

  template <class T>
  Signature sign(const T& subject) const {
    return cluster.sign(identity.key, digest_of(subject));
  }

  template <class T>
  void endorse(Endorsement& endorsement, const T& subject) const {
    if (endorsement.lease == identity.lease) endorsement.signature = sign(subject);
  }

  void operator()(SharedSummary& shared) const {
    SignedSummary copy = *shared;
    endorse(copy.endorsement, copy.summary);
    shared = std::make_shared<const SignedSummary>(std::move(copy));
  }

  void operator()(Proposal& proposal) const {
    const Block& block = proposal.block;
    const Ballot ballot{block.epoch, proposal.view, block.height, digest_of(block)};
    proposal.signature = proposal.is_vote ? sign(ballot) : sign(ProposedBallot{ballot});
    std::ranges::for_each(proposal.summaries, *this);
  }

  void operator()(SignedViewChange& signed_change) const {
    for (Lock& lock : signed_change.change.locks) {
      const Ballot ballot{lock.block.epoch, lock.view, lock.block.height, digest_of(lock.block)};
      for (Endorsement& prepare : lock.prepares) endorse(prepare, ballot);
    }
    endorse(signed_change.endorsement, signed_change.change);
  }

  void operator()(Prepare& prepare) const { prepare.signature = sign(prepare.ballot); }
  void operator()(NewView& new_view) const { std::ranges::for_each(new_view.changes, *this); }
  void operator()(Reminder& reminder) const { std::ranges::for_each(reminder.summaries, *this); }
  void operator()(BlockResults& results) const { results.signature = sign(results.header); }
  void operator()(Attestation& attestation) const { attestation.signature = sign(attestation.header); }

  template <class T>
  void operator()(T& message) const {
    if constexpr (codec::is_a<T, std::variant>) std::visit(*this, message);
  }
};

}  // namespace

void mutate(PeerMessage& message, Random& random) {
  change(message, random);
}

void mutate(FromDoor& message, Random& random) {
  change(message, random);
}

void mutate(ToDoor& message, Random& random) {
  change(message, random);
}

void mutate(FromProcess& message, Random& random) {
  change(message, random);
}

void sign_again(PeerMessage& message, const Cluster& cluster, const Identity& identity) {
  Signer{cluster, identity}(message);
}

void forge(Answer& answer, const Cluster& cluster, std::span<const Identity> keys) {
  AttestedHeader forged{answer.attested->header};
  forged.header.result_count = 1;
  forged.header.results_root = digest_of(answer.result);
  for (const Identity& key : keys)
    forged.endorsements.push_back(key.endorse(cluster, digest_of(forged.header)));
  answer = {answer.result, 0, {}, {}, std::make_shared<const AttestedHeader>(std::move(forged))};
}

}  // namespace keelhold::sim
