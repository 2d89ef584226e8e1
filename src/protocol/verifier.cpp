#include "protocol/verifier.hpp"

#include <bitset>

#include "protocol/limits.hpp"

namespace keelhold {

Verifier::Verifier(const Cluster& cluster) : cluster_(cluster), wardens_(cluster.wardens()) {
  for (Seat seat = 0; seat < cluster.seats(); ++seat)
    latest_.push_back(warden_of(cluster, wardens_.list, seat));
}

bool Verifier::is_genuine(const Lease& lease) {
  const LeaseTerms& terms = lease.terms;
  if (terms.seat >= cluster_.seats() || !has_valid_slot(terms)) return false;
  const Appointment signer = warden_of(cluster_, terms.wardens.list, terms.seat);
  // A warden may resume a predecessor's replica.
  const u64 made_in = term_of(terms.incarnation);
  if (made_in > signer.term || (made_in < signer.term && terms.role != Role::replica)) return false;
  return verify(signer.key, digest_of(terms), lease.signature) && learn(terms.wardens);
}

bool Verifier::is_superseded(const Lease& lease) const {
  const Appointment& latest = latest_[lease.terms.seat];
  const Term term = warden_of(cluster_, lease.terms.wardens.list, lease.terms.seat).term;
  if (term != latest.term) return term < latest.term;
  // Two lists that do not know of each other may give one key to two seats. It then holds neither.
  return latest.key == nobody || (term > 0 && std::ranges::count(latest_, latest.key, &Appointment::key) > 1);
}

bool Verifier::is_live(const Lease& lease, Time now) {
  return keelhold::is_live(cluster_, lease, now) && is_genuine(lease) && !is_superseded(lease);
}

bool Verifier::learn(const SignedWardenList& wardens) {
  if (wardens == wardens_) return true;
  if (!check(wardens)) return false;
  for (const Appointment& appointment : wardens.list.appointments) {
    Appointment& latest = latest_[appointment.seat];
    const Appointment before = latest;
    latest = combine(latest, appointment);
    if (latest != before) news_[appointment.seat] = wardens;
  }
  // This list goes into leases, so it must never forget a replacement, whatever else the other one adds.
  if (wardens.list != wardens_.list && wardens.list.covers(wardens_.list)) wardens_ = wardens;
  return true;
}

const SignedWardenList& Verifier::news_of(Seat seat) const {
  const auto found = news_.find(seat);
  return found != news_.end() ? found->second : wardens_;
}

bool Verifier::check(const SignedWardenList& wardens) {
  if (wardens.signatures.empty()) return is_authentic(cluster_, wardens);
  const Digest fingerprint = sha256({bytes_of(WardenList::domain), encode(wardens)});
  if (recent_.contains(fingerprint)) return true;
  checks_ += std::min(wardens.signatures.size(), cluster_.genesis().operators.size());
  if (!is_authentic(cluster_, wardens)) return false;
  insert(fingerprint);
  return true;
}

bool Verifier::is_genuine(const Endorsement& endorsement, const Digest& subject) {
  return endorsement.lease.terms.role == Role::replica && is_genuine(endorsement.lease) &&
         verify(endorsement.lease.terms.key, subject, endorsement.signature);
}

bool Verifier::is_live(const Endorsement& endorsement, const Digest& subject, Time now) {
  return keelhold::is_live(cluster_, endorsement.lease, now) && is_genuine(endorsement, subject) &&
         !is_superseded(endorsement.lease);
}

bool Verifier::attests(const std::vector<Endorsement>& endorsements, const Digest& subject,
                       std::size_t needed, Time now) {
  if (endorsements.size() < needed) return false;
  std::bitset<limits::seats> seen;
  for (const Endorsement& endorsement : endorsements) {
    if (!is_live(endorsement, subject, now) || seen[endorsement.seat()]) return false;
    seen.set(endorsement.seat());
  }
  // A later lease may have brought news of an earlier one's warden.
  return std::ranges::none_of(endorsements, [&](const Endorsement& one) { return is_superseded(one.lease); });
}

void Verifier::remember(const Endorsement& endorsement, const Digest& subject) {
  insert(sha256({endorsement.lease.terms.key, subject, endorsement.signature}));
}

bool Verifier::remembers(const Endorsement& endorsement, const Digest& subject) const {
  const Digest fingerprint = sha256({endorsement.lease.terms.key, subject, endorsement.signature});
  return recent_.contains(fingerprint) || older_.contains(fingerprint);
}

bool Verifier::verify(const PublicKey& key, const Digest& subject, const Signature& signature) {
  const Digest fingerprint = sha256({key, subject, signature});
  if (recent_.contains(fingerprint)) return true;
  if (!older_.contains(fingerprint)) {
    ++checks_;
    if (!cluster_.verify(key, subject, signature)) return false;
  }
  insert(fingerprint);
  return true;
}

void Verifier::insert(const Digest& fingerprint) {
  if (recent_.size() >= generation_size) {
    std::swap(recent_, older_);
    recent_.clear();
  }
  recent_.insert(fingerprint);
}

}  // namespace keelhold
