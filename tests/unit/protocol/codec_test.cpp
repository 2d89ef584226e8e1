#include <gtest/gtest.h>

#include "fakes/test_cluster.hpp"
#include "protocol/control_messages.hpp"
#include "protocol/links.hpp"

namespace keelhold {
namespace {

template <class T>
void expect_only_the_exact_encoding_decodes(const T& value) {
  Bytes bytes = encode(value);
  const auto decoded = decode<T>(bytes);
  ASSERT_TRUE(decoded);
  EXPECT_EQ(encode(*decoded), bytes);
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode<T>({bytes.data(), size}));
  bytes.push_back(0);
  EXPECT_FALSE(decode<T>(bytes));
}

TEST(Codec, EveryFamilyOfMessagesRoundTrips) {
  const GatewayRequest request{{.gateway = 3, .operations = 2, .body = {1, 2, 3}}, {}, {Tag{4}}};
  expect_only_the_exact_encoding_decodes<ToDoor>(Submit{request});
  expect_only_the_exact_encoding_decodes<FromDoor>(DoorStanding{.attested = AttestedHeader{}});
  expect_only_the_exact_encoding_decodes<PeerMessage>(make_batch({}, {request}));
  expect_only_the_exact_encoding_decodes<FromProcess>(ReplicaReport{.first_vote = Time{5s}});
  expect_only_the_exact_encoding_decodes<ToProcess>(Grant{});
}

TEST(Codec, NoReplyMayHaveThousandsOfParts) {
  const fakes::TestCluster keys;
  for (const std::size_t parts : {256, 2000}) {
    for (const PeerMessage& reply : {PeerMessage(Contents{std::vector(parts, make_batch({}, {}))}),
                                     PeerMessage(Blocks{std::vector<Block>(parts)}),
                                     PeerMessage(LookedUp{0, std::vector<FoundEntry>(parts)})}) {
      EXPECT_EQ(encoded_size(reply) <= most_bytes(keys.cluster(), reply), parts == 256);
    }
  }
}

TEST(Codec, AJournalEntryHasItsStatedSize) {
  EXPECT_EQ(encoded_size(JournalEntry{}), JournalEntry::encoded_bytes);
}

TEST(Codec, RefusesValuesOutOfRange) {
  EXPECT_FALSE(decode<bool>(Bytes{2}));
  EXPECT_FALSE(decode<Role>(Bytes{3}));
  EXPECT_FALSE(decode<ToDoor>(Bytes{200}));
  EXPECT_FALSE(decode<std::vector<Lease>>(Bytes{255, 255, 255, 255}));
}

}  // namespace
}  // namespace keelhold
