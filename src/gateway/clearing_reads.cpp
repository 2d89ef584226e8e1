#include "gateway/clearing_reads.hpp"

namespace keelhold {

void read_window(Gateway& gateway, WindowNumber window, Time deadline, OnRead<WindowReading> done) {
  auto add_totals = [&gateway, deadline, done = std::move(done)](const ReadReply<Readings>& readings) {
    if (!readings) return done(tl::unexpected(readings.error()));
    const auto* reading = std::get_if<WindowReading>(&readings->reads.front());
    if (reading == nullptr) return done(tl::unexpected(ReadError::not_found));
    if (reading->state == WindowState::open) return done(*reading);
    gateway.entry_at(reading->entry, deadline, [done, closed = *reading](const ReadReply<PageEntry>& proved) {
      if (!proved && proved.error() != ReadError::not_found) return done(tl::unexpected(proved.error()));
      // The ledger has said that the entry exists, so nothing here may deny the window.
      if (!proved) return done(tl::unexpected(ReadError::unavailable));
      const auto entry = decode_view(proved->view);
      const auto* tail = entry ? std::get_if<tail::Window>(&entry->tail) : nullptr;
      if (tail == nullptr) return done(tl::unexpected(ReadError::unavailable));
      done(WindowReading{closed.state, tail->totals, closed.entry});
    });
  };
  gateway.read({ReadWindow{window}}, deadline, std::move(add_totals));
}

void read_rights(Gateway& gateway, Time deadline, OnRead<RightsReading> done) {
  gateway.read({ReadRights{}}, deadline, [done = std::move(done)](const ReadReply<Readings>& readings) {
    if (!readings && readings.error() == ReadError::too_early) return done(RightsReading{});
    done(readings.map([](const Readings& read) { return std::get<RightsReading>(read.reads.front()); }));
  });
}

}  // namespace keelhold
