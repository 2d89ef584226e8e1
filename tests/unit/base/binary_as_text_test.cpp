#include <gtest/gtest.h>

#include "base/text.hpp"

namespace keelhold {
namespace {

bool advises_saving(const Bytes& file) {
  return as_text(file).error().message.find("save it") != std::string::npos;
}

TEST(BinaryAsText, NobodyIsToldToSaveAKeyAsText) {
  for (std::size_t zero = 0; zero < 32; ++zero) {
    Bytes key(32, 0xa7);
    key[zero] = 0;
    EXPECT_FALSE(advises_saving(key)) << zero;
  }
  EXPECT_FALSE(advises_saving(Bytes(32, 0)));
}

TEST(BinaryAsText, Utf16IsNamedInEitherByteOrder) {
  EXPECT_TRUE(advises_saving({0xff, 0xfe, 'k', 0, 'e', 0, 'e', 0, 'l', 0}));
  EXPECT_TRUE(advises_saving({0, 'k', 0, 'e', 0, 'e', 0, 'l'}));
}

}  // namespace
}  // namespace keelhold
