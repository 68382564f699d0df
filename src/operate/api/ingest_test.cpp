#include <gmock/gmock.h>

#include <fstream>

#include "base/os/test_support.h"
#include "operate/api/ingest_job.h"
#include "operate/api/ingest_order.h"

namespace kvod::api {
namespace {

namespace fs = std::filesystem;

class IngestOrders : public testing::Test {
 protected:
  IngestOrders() {
    for (const char* name : {"inbox", "inbox-old"}) {
      fs::create_directory(root / name);
      std::ofstream(root / name / "film.mkv") << "film";
    }
    fs::create_directory_symlink(root / "inbox-old", root / "inbox/way-out");
  }

  IngestOrder read(const Json& body) const {
    return IngestOrder::read(Fields(body.dump(), {"path", "name", "label", "replace", "cpix"}),
                             {root / "inbox"});
  }

  os::testing::TemporaryFolder folder;
  fs::path root = fs::canonical(folder.path());
};

TEST_F(IngestOrders, NoPathLeadsOutOfTheInbox) {
  const std::string outside = root / "inbox-old/film.mkv";
  for (const std::string& path :
       std::vector<std::string>{outside, "../inbox-old/film.mkv", "way-out/film.mkv", "way-out/..",
                                "..", "", "absent.mkv", "http://127.0.0.1/film.mkv"}) {
    EXPECT_THROW(read({{"path", path}}), Problem) << path;
  }
  EXPECT_THROW(read({{"path", "film.mkv"}, {"cpix", outside}}), Problem);
  EXPECT_EQ(read({{"path", "film.mkv"}}).path, root / "inbox/film.mkv");
  EXPECT_EQ(read({{"path", root / "inbox/film.mkv"}}).path, root / "inbox/film.mkv");
}

TEST_F(IngestOrders, AValueNeverBecomesAnOption) {
  const Json body{
      {"path", "film.mkv"}, {"name", "--disks-gone"}, {"label", {"a b", "-x"}}, {"replace", false}};
  EXPECT_THAT(read(body).options,
              testing::ElementsAre("--name=--disks-gone", "--label=a b", "--label=-x"));
  EXPECT_THROW(read({{"path", "film.mkv"}, {"name", ""}}), Problem);
}

TEST(IngestJob, ALargeFoldersFailureStaysListed) {
  IngestJob job;
  job.hear(R"({"file":"bad.mkv","error":"it is cut short"})");
  for (int film = 0; film < 1000; ++film) {
    job.hear(R"({"file":"good.mkv","title":"good"})");
    job.hear("Passed over notes.txt: it is no film");
  }
  job.hear("100%: Wolf: 42%");
  job.end(1);
  const Json described = job.describe();
  EXPECT_EQ(described["state"], "failed");
  EXPECT_EQ(described["progress"], 0.42);
  EXPECT_EQ(described["films_done"], 1000);
  EXPECT_EQ(described["films"][0]["file"], "bad.mkv");
  EXPECT_EQ(described["films"].size(), IngestJob::kMostListed);
  EXPECT_EQ(described["notes"].size(), IngestJob::kMostListed);
}

}  // namespace
}  // namespace kvod::api
