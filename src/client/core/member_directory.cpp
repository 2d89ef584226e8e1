#include "client/core/member_directory.hpp"

namespace keelhold {
namespace {

constexpr u32 listings_per_read = 256;

}  // namespace

void MemberDirectory::find(RoutingNumber routing, Time deadline, OnRead<Ends> done) {
  const auto kept = payees_.find(routing);
  const Time now = runtime_.now();
  if (!own_ || kept == payees_.end() || now >= asked_at_ + max_age)
    return read(routing, deadline, std::move(done));
  if (now >= asked_at_ + refresh_interval && !std::exchange(is_refreshing_, true))
    read(routing, now + max_age, [this](const ReadReply<Ends>& /*ends*/) { is_refreshing_ = false; });
  done(Ends{*own_, &kept->second});
}

void MemberDirectory::check_listed(Time deadline, OnRead<std::monostate> done) {
  if (own_) return done({});
  read(std::nullopt, deadline, [done = std::move(done)](const ReadReply<Ends>& ends) {
    done(ends.map([](const Ends& /*found*/) { return std::monostate{}; }));
  });
}

void MemberDirectory::read(std::optional<RoutingNumber> routing, Time deadline, OnRead<Ends> done) {
  const std::optional<MemberId> member = gateway_.member();
  if (!member) {
    return gateway_.read({ReadMember{}}, deadline, [=, this](const ReadReply<Readings>& readings) {
      if (!readings) return done(tl::unexpected(readings.error()));
      read(routing, deadline, done);
    });
  }
  auto take = [this, asked_at = runtime_.now(), done = std::move(done)](const ReadReply<Readings>& readings) {
    if (!readings) return done(tl::unexpected(readings.error()));
    const auto* own = std::get_if<ListingReading>(&readings->reads.front());
    const auto* payee = std::get_if<ListingReading>(&readings->reads.back());
    if (own == nullptr) return done(tl::unexpected(ReadError::not_listed));
    // Answers may overtake each other.
    if (!own_ || own->changed_at >= own_->changed_at) {
      if (own_ && own->changed_at > own_->changed_at) payees_.clear();
      own_ = *own;
      asked_at_ = std::max(asked_at_, asked_at);
      if (payee != nullptr) payees_[payee->listing.routing] = *payee;
    }
    done(Ends{*own, payee});
  };
  gateway_.read({ReadListing{ReadListing::By::member, *member},
                 ReadListing{ReadListing::By::routing, routing.value_or(0)}},
                deadline, std::move(take));
}

void MemberDirectory::read_all(Time deadline, OnRead<std::vector<ListingReading>> done,
                               std::vector<ListingReading> so_far) {
  std::vector<LedgerRead> reads(listings_per_read);
  for (auto place = static_cast<u32>(so_far.size()); LedgerRead & next : reads)
    next = ReadListing{ReadListing::By::place, place++};
  auto take = [this, deadline, done = std::move(done),
               all = std::move(so_far)](ReadReply<Readings> readings) mutable {
    if (!readings) return done(tl::unexpected(readings.error()));
    for (ReadResult& result : readings->reads) {
      auto* listed = std::get_if<ListingReading>(&result);
      if (listed == nullptr) return done(std::move(all));
      all.push_back(std::move(*listed));
    }
    read_all(deadline, std::move(done), std::move(all));
  };
  gateway_.read(std::move(reads), deadline, std::move(take));
}

}  // namespace keelhold
