// Well-sealed TLS records that no library would send may end a connection, and never the process (C1).

#include <gtest/gtest.h>

#include "record_forger.hpp"

namespace keelhold {
namespace {

class HostileRecords : public testing::TestWithParam<Side> {
 protected:
  bool gets_a_session(u8 type, ByteView contents, bool is_behind_the_proof, std::size_t piece_bytes) {
    RecordForger forger(GetParam());
    Bytes stream;
    if (is_behind_the_proof) forger.add_proof(stream);
    forger.add_record(stream, type, contents);
    if (!is_behind_the_proof) forger.add_proof(stream);
    return forger.play(stream, piece_bytes).value_or(false);
  }
};

TEST_P(HostileRecords, ControlDataBehindTheProofIsTaken) {
  for (const std::size_t piece_bytes : {1UL, 4 * kib})
    EXPECT_TRUE(gets_a_session(SSL3_RT_APPLICATION_DATA, Bytes{1, 0}, true, piece_bytes));
}

TEST_P(HostileRecords, OfEveryTypeCutAnywhereEndNoProcess) {
  for (const u8 type : {0, 20, 21, 22, 23, 24}) {
    for (const u8 first : {0, 1, 2, 4, 11, 13, 20, 24}) {
      const Bytes message{first, 0, 0, 1, 1};
      for (std::size_t size = 0; size <= message.size(); ++size) {
        for (const std::size_t piece_bytes : {1UL, 4 * kib}) {
          const ByteView part = ByteView(message).first(size);
          gets_a_session(type, part, false, piece_bytes);
          const bool is_taken = gets_a_session(type, part, true, piece_bytes);
          if (type == SSL3_RT_HANDSHAKE && size == message.size()) {
            EXPECT_FALSE(is_taken);
          }
        }
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(FromEitherSide, HostileRecords, testing::Values(Side::dialler, Side::listener));

}  // namespace
}  // namespace keelhold
