// The guard reads a database that etcd wrote as bbolt would.
#include "service/store/member/page_tree.h"

#include <unistd.h>

#include "disk_faults.h"
#include "real_store.h"
#include "service/store/etcd/client.h"

namespace kvod::store {
namespace {

constexpr std::size_t kMetaFrom = 16;
constexpr std::size_t kMetaUntil = 80;

TEST(PageTree, IsSoundWhileEitherMetaPageIs) {
  RealStore store(1);
  Client client(store.start_all().config(), kPatience);
  for (int key = 0; key < 20; ++key) {
    client.commit({put(std::to_string(key), std::string(1000, 'x'))});
  }
  store.stop(0);
  const std::filesystem::path database = store.database(0);
  const std::string sound = content_of(database);
  const auto spoil = [&](std::size_t at) {
    overwrite(database, at, std::string(1, static_cast<char>(~sound[at])));
  };

  const auto page_bytes = static_cast<std::size_t>(sysconf(_SC_PAGESIZE));
  for (const std::size_t page : {std::size_t{0}, page_bytes}) {
    for (std::size_t at = page + kMetaFrom; at < page + kMetaUntil; ++at) {
      spoil(at);
      EXPECT_TRUE(leads_to_every_record(database)) << "byte " << at;
      overwrite(database, at, sound.substr(at, 1));
    }
  }
  spoil(kMetaFrom);
  spoil(page_bytes + kMetaFrom);
  EXPECT_FALSE(leads_to_every_record(database));
}

}  // namespace
}  // namespace kvod::store
