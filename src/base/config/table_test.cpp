#include "base/config/table.h"

#include <gmock/gmock.h>

#include "base/core/error.h"

namespace kvod::config {
namespace {

using testing::ElementsAre;
using testing::Pair;
using testing::ThrowsMessage;

TEST(Parse, RefusesAKeyOfTooManyPartsWhereverItStands) {
  for (const std::string_view part : {"a.", "a . ", R"("=,\"#".)", "'\\'."}) {
    std::string key;
    for (int i = 0; i < 40'000; ++i) key += part;
    key += "z";
    for (const std::string& line :
         {key + " = 1", "[" + key + "]", "[[" + key + "]]", "t = {" + key + " = 1}",
          R"(t = {s = """x"""", )" + key + " = 1}"}) {
      EXPECT_THAT([&] { parse("# it's\n" + line, "file"); },
                  ThrowsMessage<UsageError>("file:2: a key has more than 16 dotted parts"));
    }
  }
}

TEST(Parse, CountsNoDotOfATextACommentOrANumber) {
  const std::string dots(40, '.');
  std::string numbers;
  for (int i = 0; i < 40; ++i) numbers += "1.5, ";
  const std::string text =
      fmt::format("a = \"\\\"{0}\" # {0}\nb = '''\n'{0}'''\n'{0}' = [{1}]\n", dots, numbers);
  EXPECT_EQ(parse(text, "file").size(), 3);
}

TEST(Table, ReadsEachFormOrItsFallback) {
  const toml::table document = toml::parse("whole = 3\npair = [1, 2.5]\nnames = ['a', 'b']");
  Table table(document);
  EXPECT_EQ(table.number("whole", 0, 3), 3.0);
  EXPECT_THAT(table.range("whole", 0, 3), Pair(3, 3));
  EXPECT_THAT(table.range("pair", 0, 3), Pair(1, 2.5));
  EXPECT_THAT(table.texts("names"), ElementsAre("a", "b"));
  EXPECT_EQ(table.table("absent").integer("count", 0, 9, 7), 7);
  EXPECT_NO_THROW(table.finish());
}

TEST(Table, ConvertsNothingSilently) {
  const toml::table document = toml::parse("flag = true\nhalf = 2.0\nthree = [1, 2, 3]");
  Table table(document);
  EXPECT_THROW(table.number("flag", 0, 9), UsageError);
  EXPECT_THROW(table.integer("flag", 0, 9), UsageError);
  EXPECT_THROW(table.integer("half", 0, 9), UsageError);
  EXPECT_THROW(table.text("half"), UsageError);
  EXPECT_THROW(table.range("three", 0, 9), UsageError);
  EXPECT_THROW(table.texts("three"), UsageError);
  EXPECT_THROW(table.tables("three"), UsageError);
}

TEST(Table, NamesAnUnknownKeyByItsPathAndListsTheKnownOnes) {
  const toml::table document = toml::parse("[[node]]\n[[node]]\nprot = 1");
  Table second = Table(document).tables("node").at(1);
  second.integer("port", 1, 9, 1);
  EXPECT_THAT([&] { second.finish(); },
              ThrowsMessage<UsageError>("node.1.prot: unknown key; the keys here are port"));
}

}  // namespace
}  // namespace kvod::config
