// An etcd that is not the one that the store was tested with.
#include <httplib.h>

#include <csignal>
#include <fstream>

#include "disk_faults.h"
#include "real_store.h"
#include "service/store/etcd/client.h"
#include "service/store/etcd/health.h"
#include "service/store/member/member_folder.h"

namespace kvod::store {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

TEST(OtherEtcd, AFailureIsNeverTakenForTheEndOfTheData) {
  const RealStore store(1);
  const MemberFolder folder(store.folder(0), store.config(), 0);
  httplib::SSLServer etcd(folder.certificate().c_str(), folder.key().c_str());
  etcd.Post(R"(/(\d+))", [](const httplib::Request& request, httplib::Response& response) {
    response.status = std::stoi(request.matches.str(1));
    response.set_content(request.body, "application/json");
  });
  const Address address = store.config().members[0];
  ASSERT_TRUE(etcd.bind_to_port(address.host(), address.port));
  std::jthread serving([&] { etcd.listen_after_bind(); });
  {
    Client client = Client::of_member(store.config(), 0, 0s);
    const Json header = Json::object();
    await([&] { return etcd.is_running(); });
    EXPECT_THROW(client.call("/503", {{"header", header}, {"code", 14}, {"message", "no leader"}}),
                 Unanswered);
    EXPECT_THROW(client.call("/500", {{"header", header}}), Unanswered);
    EXPECT_THROW(client.call("/404", "not found"), Unanswered);
    EXPECT_THROW(client.call("/200", {{"code", 14}}), Unanswered);
    Client patient = Client::of_member(store.config(), 0, kPatience);
    EXPECT_THROW(patient.call("/400", {{"code", 11}, {"message", "revision has been compacted"}}),
                 Compacted);
    EXPECT_NO_THROW(patient.call("/200", {{"header", header}}));
  }
  etcd.stop();
}

TEST(OtherEtcd, ThatIsSlowerThanAClientsPatienceIsGivenLongerFromCallToCall) {
  const RealStore store;
  const MemberFolder folder(store.folder(0), store.config(), 0);
  httplib::SSLServer etcd(folder.certificate().c_str(), folder.key().c_str());
  etcd.Post("/slow", [](const httplib::Request&, httplib::Response& response) {
    std::this_thread::sleep_for(500ms);
    response.set_content(R"({"header": {}})", "application/json");
  });
  const Address address = store.config().members[0];
  ASSERT_TRUE(etcd.bind_to_port(address.host(), address.port));
  std::jthread serving([&] { etcd.listen_after_bind(); });
  await([&] { return etcd.is_running(); });
  bool answered = false;
  {
    Client client = Client::of_member(store.config(), 0, 0s);
    for (int call = 0; call < 20 && !answered; ++call) {
      try {
        answered = client.call("/slow", Json::object()).contains("header");
      } catch (const Unanswered&) {
        continue;
      }
    }
  }
  etcd.stop();
  EXPECT_TRUE(answered);
}

TEST(OtherEtcd, IsRefusedBeforeItTouchesTheData) {
  const RealStore store(1);
  const fs::path etcd = store.scratch("etcd");
  const fs::path output = store.scratch("output");
  for (const std::string version : {"3.5.16", "3.4.3", "3.40.23"}) {
    std::ofstream(etcd) << "#!/bin/sh\necho etcd Version: " << version << "\n";
    fs::permissions(etcd, fs::perms::owner_all);
    cluster::Process member({"/usr/bin/env", "PATH=" + etcd.parent_path().string(), KVOD_PROGRAM,
                             "store", "--id", "0", "--cluster", store.cluster().file},
                            output);
    EXPECT_EQ(member.wait(kPatience), 1);
    std::ifstream said(output);
    EXPECT_THAT(std::string(std::istreambuf_iterator<char>(said), {}), HasSubstr(version));
    EXPECT_FALSE(fs::exists(store.folder(0) / "etcd"));
  }
}

TEST(OtherEtcd, IsRefusedWhenItHasTakenThePlaceOfTheOneThatRan) {
  const RealStore store(1);
  const fs::path etcd = store.scratch("etcd");
  const fs::path output = store.scratch("output");
  fs::create_symlink("/usr/bin/etcd", etcd);
  cluster::Process member({"/usr/bin/env", "PATH=" + etcd.parent_path().string(), KVOD_PROGRAM,
                           "store", "--id", "0", "--cluster", store.cluster().file},
                          output);
  await([&] { return probe_members(store.config())[0].serves(); });
  fs::remove(etcd);
  std::ofstream(etcd) << "#!/bin/sh\n[ \"$1\" = --version ] && echo etcd Version: 3.5.16\n";
  fs::permissions(etcd, fs::perms::owner_all);
  kill(child_of(member.pid()), SIGKILL);
  EXPECT_EQ(member.wait(kPatience), 1);
  EXPECT_THAT(content_of(output), HasSubstr("3.5.16"));
}

}  // namespace
}  // namespace kvod::store
