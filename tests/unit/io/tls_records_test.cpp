#include "io/tls_records.hpp"

#include <gtest/gtest.h>

#include <numeric>

namespace keelhold {
namespace {

// The client's first record of application data in RFC 8448, section 3.
struct PublishedRecord : testing::Test {
  PublishedRecord() {
    std::iota(plaintext.begin(), plaintext.end(), 0);
    from_hex("9e40646ce79a7f9dc05af8889bce6552875afa0b06df0087f792ebb7c17504a5", secret);
    from_hex(
        "1703030043a23f7054b62c94d0affafe8228ba55cbefacea42f914aa66bcab3f2b9819a8a5b46b395bd54a9a20441e2b6297"
        "4e"
        "1f5a6292a2977014bd1e3deae63aeebb21694915e4",
        record);
  }

  Digest secret{};
  Bytes plaintext = Bytes(50);
  Bytes record = Bytes(72);
  Bytes scratch;
};

TEST_F(PublishedRecord, IsWhatSealingGivesAndOpensAgain) {
  Bytes sealed;
  TlsRecords(secret).seal(plaintext, sealed);
  EXPECT_EQ(sealed, record);
  EXPECT_EQ(TlsRecords::size_of(record).value(), record.size());
  EXPECT_TRUE(std::ranges::equal(TlsRecords(secret).open(record, scratch).value(), plaintext));
}

TEST_F(PublishedRecord, DoesNotOpenWithAnyByteChanged) {
  for (u8& byte : record) {
    byte ^= 1U;
    EXPECT_FALSE(TlsRecords(secret).open(record, scratch));
    byte ^= 1U;
  }
}

TEST_F(PublishedRecord, CannotBeReplayedAndNoNonceIsUsedTwice) {
  TlsRecords receiver(secret);
  ASSERT_TRUE(receiver.open(record, scratch));
  EXPECT_FALSE(receiver.open(record, scratch));

  TlsRecords sender(secret);
  std::set<Bytes> seen;
  for (int count = 0; count < 1000; ++count) {
    Bytes sealed;
    sender.seal(plaintext, sealed);
    EXPECT_TRUE(seen.insert(sealed).second);
  }
}

TEST_F(PublishedRecord, IsNotSealedBeyondWhatOneKeyMayCarry) {
  TlsRecords sender(secret, 3 * record.size() - 1);
  Bytes sealed;
  EXPECT_TRUE(sender.seal(plaintext, sealed));
  EXPECT_TRUE(sender.seal(plaintext, sealed));
  EXPECT_FALSE(sender.seal(plaintext, sealed));
  EXPECT_EQ(sealed.size(), 2 * record.size());
}

TEST(TlsHeaders, OfAnotherTypeOrAnImpossibleSizeAreRefused) {
  for (const Bytes& header : {Bytes{21, 3, 3, 0, 19}, Bytes{23, 3, 3, 0, 16}, Bytes{23, 3, 3, 0x40, 18}}) {
    EXPECT_FALSE(TlsRecords::size_of(header));
  }
}

}  // namespace
}  // namespace keelhold
