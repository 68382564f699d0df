#include "operate/daemon/outbox_folder.h"

#include <gmock/gmock.h>

#include <fstream>

namespace kvod::daemon {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class OutboxOnDisk : public testing::Test {
 protected:
  ~OutboxOnDisk() override { remove_all(folder); }

  static access::OwedReport owed(std::uint64_t session, std::chrono::milliseconds age) {
    const store::Date began(1000h);
    return {.report = {.name = {SubscriberId{5}, session, began},
                       .title = "film",
                       .age = age,
                       .watched = age,
                       .end = store::SessionEnd::kQuit,
                       .sent_by_stay = {{began, age}},
                       .presence = {began - 1s, AccessId{3}, began + 1s, std::nullopt, 9}},
            .grant = auth::Grant{TitleId{7}, 9, began - 1s, began + 12h, session, began},
            .end_of_grant = store::SessionEnd::kQuit,
            .date_is_guessed = true};
  }
  std::vector<access::OwedReport> after_a_restart() const {
    return OutboxFolder(folder).take_inherited();
  }
  std::ptrdiff_t files() const {
    return std::distance(std::filesystem::directory_iterator(folder), {});
  }

  std::filesystem::path folder =
      std::filesystem::path(testing::TempDir()) / ("kvod-outbox-" + std::to_string(getpid()));
};

TEST_F(OutboxOnDisk, KeepsTheLastOfEachSessionWhole) {
  OutboxFolder(folder).put(owed(1, 1s));
  OutboxFolder(folder).put(owed(2, 1s));
  OutboxFolder(folder).put(owed(1, 5s));
  EXPECT_THAT(after_a_restart(), ElementsAre(owed(1, 5s), owed(2, 1s)));
}

TEST_F(OutboxOnDisk, LeavesNoFileOnceAllIsConfirmed) {
  OutboxFolder(folder).put(owed(1, 1s));
  OutboxFolder(folder).erase(owed(1, 1s).report.name);
  EXPECT_EQ(files(), 0);
}

TEST_F(OutboxOnDisk, JoinsItsFilesInALongOutageAndLosesNothing) {
  constexpr int kWrites = 270;
  for (int write = 0; write < kWrites; ++write) {
    OutboxFolder(folder).put(owed(write / 2, write * 1s));
  }
  EXPECT_LT(files(), 20);
  const std::vector<access::OwedReport> kept = after_a_restart();
  ASSERT_EQ(kept.size(), kWrites / 2);
  for (int session = 0; session < kWrites / 2; ++session) {
    EXPECT_EQ(kept[session], owed(session, (2 * session + 1) * 1s));
  }
}

TEST_F(OutboxOnDisk, PassesOverADamagedFileAndLeavesOthersFilesAlone) {
  OutboxFolder(folder).put(owed(1, 1s));
  OutboxFolder(folder).put(owed(2, 1s));
  resize_file(folder / "1.owed", file_size(folder / "1.owed") - 1);
  std::ofstream(folder / "3.txt") << "notes";
  EXPECT_THAT(after_a_restart(), ElementsAre(owed(2, 1s)));
  OutboxFolder(folder).erase(owed(2, 1s).report.name);
  EXPECT_EQ(files(), 1);
}

}  // namespace
}  // namespace kvod::daemon
