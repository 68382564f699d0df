#include "film/ingest/check.h"

#include <gmock/gmock.h>

#include "film/ingest/ffmpeg.h"
#include "film/ingest/make_asset.h"
#include "film/ingest/plan/fit.h"

namespace kvod::ingest {
namespace {

using ::testing::HasSubstr;

// A true asset of a small film. Each test then changes what the source is said to hold.
class CheckTest : public ::testing::Test {
 protected:
  CheckTest() {
    const std::string path = fmt::format("/proc/{}/fd/{}", ::getpid(), file.descriptor());
    Ffmpeg ffmpeg({"-nostdin", "-y", "-filter_complex", "testsrc2=s=160x90:d=2;sine=r=48000:d=2",
                   "-c:v", "libx264", "-g", "12", "-bf", "0", "-sc_threshold", "0", "-f", "mp4",
                   path});
    EXPECT_TRUE(ffmpeg.succeeded());
    const Source source = probe(file.path());
    key = make_asset(source, TitleId{1}, {6000}, asset.path(), [](Seconds) {}).title.key;
    found = survey(source, [](double) {});
    film = find_film(found);
    recipe = copying(film, {6000});
  }

  std::string complaint() const {
    try {
      check_asset(asset.path(), key, film, recipe, [](double) {});
      return "";
    } catch (const DoesNotFit& error) {
      return error.what();
    }
  }

  ScratchFile file;
  ScratchFile asset;
  Key key{};
  Survey found;
  Film film;
  Recipe recipe;
};

TEST_F(CheckTest, PassesATrueAsset) { EXPECT_EQ(complaint(), ""); }

// The check is the last tenth of the work, and nothing else reports that.
TEST_F(CheckTest, EndsTheMakingOfEveryAsset) {
  Seconds done = 0;
  make_asset(probe(file.path()), TitleId{2}, {6000}, asset.path(), [&](Seconds at) { done = at; });
  EXPECT_GT(done, 0.95 * film.length);
}

TEST_F(CheckTest, NoticesAMissingPicture) {
  ++recipe.timeline.extent.end;
  EXPECT_THAT(complaint(), HasSubstr("has 50 pictures, not 51"));
}

TEST_F(CheckTest, NoticesOnePictureThatDiffers) {
  ++film.tracks.picture[0]->pictures.checksums[31];
  EXPECT_THAT(complaint(), HasSubstr("picture 31 of its asset differs"));
}

TEST(RunTime, MayBeRoundedOrPassedButNotMissed) {
  const auto changes = [](Seconds length, Seconds run_time) {
    Film film{.length = length};
    require_run_time(film, run_time);
    return film.changes.size();
  };
  EXPECT_EQ(changes(5341, 5400), 0);
  EXPECT_EQ(changes(18.2, 20), 0);
  EXPECT_EQ(changes(5500, 5400), 1);
  EXPECT_THROW(changes(5330, 5400), Error);
  EXPECT_THROW(changes(30, 60), Error);
  EXPECT_THROW(changes(17, 20), Error);
}

TEST_F(CheckTest, NoticesTheWrongShape) {
  recipe.format.pixel_aspect = 4.0 / 3;
  EXPECT_THAT(complaint(), HasSubstr("wrong size, shape or colours"));
}

TEST_F(CheckTest, NoticesLostChannels) {
  recipe.sound[0].channels = 6;
  EXPECT_THAT(complaint(), HasSubstr("6 channels"));
}

TEST_F(CheckTest, NoticesAMissingTrack) {
  film.tracks.sound.push_back(film.tracks.sound[0]);
  recipe.sound.push_back(recipe.sound[0]);
  EXPECT_THAT(complaint(), HasSubstr("audio track 1 of its asset has 0.0 s of sound"));
}

}  // namespace
}  // namespace kvod::ingest
