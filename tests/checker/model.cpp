#include "model.hpp"

#include <algorithm>

namespace checker {

Model::Model(const Shape& shape)
    : shape_(shape), balances_(shape.accounts, shape.opening_balance), pasts_(shape.accounts) {}

void Model::remember_newest(uint64_t account, uint64_t entries) {
  if (account >= shape_.accounts) return;
  auto& needed = pasts_[account].needed;
  needed = std::max(needed, entries);
}

Outcome Model::settle(uint64_t position, const Transfer& transfer) {
  const auto& [gateway, id, debit, credit, amount] = transfer;
  if (credit >= shape_.accounts || amount == 0 || debit == credit) return Outcome::invalid;
  if (const auto outcome = read_outcome(gateway, debit); outcome != Outcome::ok) return outcome;
  if (balances_[debit] < amount) return Outcome::insufficient_funds;
  balances_[debit] -= amount;
  balances_[credit] += amount;
  note(debit, position);
  note(credit, position);
  return Outcome::ok;
}

Outcome Model::read_outcome(uint64_t gateway, uint64_t account) const {
  if (account >= shape_.accounts) return Outcome::invalid;
  if (account % shape_.institutions != gateway % shape_.institutions) return Outcome::forbidden;
  return Outcome::ok;
}

ListDigest Model::statement(uint64_t account, uint64_t entries) const {
  const auto& positions = pasts_.at(account).positions;
  ListDigest digest;
  for (auto next = positions.rbegin(); next != positions.rend() && digest.length < entries; ++next) {
    digest.append(*next);
  }
  return digest;
}

void Model::note(uint64_t account, uint64_t position) {
  auto& [needed, positions] = pasts_[account];
  if (needed == 0) return;
  if (positions.size() >= 2 * needed) positions.erase(positions.begin(), positions.end() - needed);
  positions.push_back(position);
}

}  // namespace checker
