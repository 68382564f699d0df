#include "base/core/unicode.h"

#include <gtest/gtest.h>

namespace kvod {
namespace {

TEST(Unicode, EverySpellingOfANameHasOneCanonicalForm) {
  EXPECT_EQ(canonical("Ame\u0301lie"), "Am\u00e9lie");
  EXPECT_EQ(canonical("\u1112\u1161\u11ab"), "\ud55c");
  EXPECT_NE(canonical("Amélie"), canonical("Amelie"));
  EXPECT_NE(canonical("Alien³"), canonical("Alien3"));
}

TEST(Unicode, FoldingDropsCaseAccentsAndLigatures) {
  EXPECT_EQ(folded("Am\u00e9lie"), "amelie");
  EXPECT_EQ(folded("AME\u0301LIE"), "amelie");
  EXPECT_EQ(folded("Брат"), "брат");
  EXPECT_EQ(folded("Ёлки"), "елки");
  EXPECT_EQ(folded("Straße \ufb01n"), "strasse fin");
}

TEST(Unicode, OtherBytesPassThrough) {
  EXPECT_EQ(canonical("caf\xe9"), "caf\xe9");
  EXPECT_EQ(folded(""), "");
}

}  // namespace
}  // namespace kvod
