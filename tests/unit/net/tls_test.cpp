#include "net/tls.hpp"

#include <gtest/gtest.h>

namespace keelhold {
namespace {

// Two ends that have finished their handshake, and change keys after that many records.
struct Pair {
  explicit Pair(u64 senders_key_lifetime = Tls::records_per_key, u64 receivers = Tls::records_per_key)
      : sender(context, Side::dialler, senders_key_lifetime), receiver(context, Side::listener, receivers) {
    EXPECT_EQ(sender.handshake(), false);
    EXPECT_EQ(pass_flight(sender, receiver), false);
    EXPECT_EQ(pass_flight(receiver, sender), true);
    EXPECT_EQ(pass_flight(sender, receiver), true);
  }

  static Expected<bool> pass_flight(Tls& from, Tls& to) {
    const Bytes flight = std::exchange(from.output(), {});
    to.feed(flight);
    return to.handshake();
  }

  Bytes seal(ByteView plaintext) {
    EXPECT_TRUE(sender.encrypt(plaintext));
    return std::exchange(sender.output(), {});
  }

  Expected<Bytes> open(ByteView ciphertext) {
    receiver.feed(ciphertext);
    Bytes all;
    for (Bytes scratch;;) {
      const auto record = receiver.decrypt(scratch);
      KEELHOLD_TRY(record);
      if (record->empty()) return all;
      all.insert(all.end(), record->begin(), record->end());
    }
  }

  std::shared_ptr<const TlsContext> context = std::make_shared<const TlsContext>();
  Tls sender;
  Tls receiver;
};

const Bytes message(50, 7);

TEST(TlsRecords, DoNotOpenWithAnyByteChanged) {
  for (std::size_t index = 0; index < Pair().seal(message).size(); ++index) {
    Pair pair;
    Bytes record = pair.seal(message);
    record[index] ^= 1U;
    EXPECT_EQ(pair.open(record).value_or(Bytes()), Bytes()) << index;
  }
}

TEST(TlsRecords, CannotBeReplayed) {
  Pair pair;
  const Bytes record = pair.seal(message);
  EXPECT_EQ(pair.open(record).value(), message);
  EXPECT_FALSE(pair.open(record));
}

TEST(TlsRecords, CountAsBufferedOnlyWhileOneIsUnfinished) {
  Pair pair;
  const Bytes record = pair.seal(message);
  EXPECT_TRUE(pair.open(ByteView(record).first(9)).value().empty());
  EXPECT_GE(pair.receiver.buffered_bytes(), 16 * kib);
  EXPECT_EQ(pair.open(ByteView(record).subspan(9)).value(), message);
  EXPECT_EQ(pair.receiver.buffered_bytes(), 0U);
}

TEST(TlsRecords, ThatAreNotFullAreCounted) {
  Pair pair;
  ASSERT_TRUE(pair.open(pair.seal(Bytes(2 * 16 * kib + 1))));
  ASSERT_TRUE(pair.open(pair.seal(message)));
  EXPECT_EQ(pair.receiver.take_short_records(), 2U);
}

TEST(TlsKeys, AreChangedBeforeTheyWearOutAndTheConnectionGoesOn) {
  Pair pair(10, 10);
  const std::size_t usual = Pair().seal(message).size();
  int updates = 0;
  for (int count = 0; count < 35; ++count) {
    const Bytes sent = pair.seal(message);
    updates += sent.size() > usual ? 1 : 0;
    ASSERT_EQ(pair.open(sent).value(), message);
  }
  EXPECT_EQ(updates, 3);
}

TEST(TlsKeys, ThatAreChangedNeedlesslyEndTheConnection) {
  Pair pair(1, 10);
  EXPECT_TRUE(pair.open(pair.seal(message)));
  EXPECT_FALSE(pair.open(pair.seal(message)));
}

}  // namespace
}  // namespace keelhold
