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

// Stands in for the etcd of member 0.
class MockEtcd {
 public:
  MockEtcd(const RealStore& store, const std::string& path, httplib::Server::Handler answer)
      : folder_(store.folder(0), store.config(), 0),
        server_(folder_.certificate().c_str(), folder_.key().c_str()) {
    server_.Post(path, std::move(answer));
    // An earlier test's etcd may have left connections in TIME_WAIT at this address.
    server_.set_socket_options([](socket_t socket) {
      const int on = 1;
      setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &on, sizeof on);
    });
    const Address address = store.config().members[0];
    ensure(server_.bind_to_port(address.host(), address.port), "the member's address is free");
    serving_ = std::jthread([this] { server_.listen_after_bind(); });
    await([this] { return server_.is_running(); });
  }
  ~MockEtcd() { server_.stop(); }

 private:
  MemberFolder folder_;
  httplib::SSLServer server_;
  std::jthread serving_;
};

TEST(OtherEtcd, AFailureIsNeverTakenForTheEndOfTheData) {
  const RealStore store(1);
  const MockEtcd etcd(store, R"(/(\d+))",
                      [](const httplib::Request& request, httplib::Response& response) {
                        response.status = std::stoi(request.matches.str(1));
                        response.set_content(request.body, "application/json");
                      });
  Client client = Client::of_member(store.config(), 0, 0s);
  const Json header = Json::object();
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

TEST(OtherEtcd, ThatIsSlowerThanAClientsPatienceIsGivenLongerFromCallToCall) {
  const RealStore store;
  const MockEtcd etcd(store, "/slow", [](const httplib::Request&, httplib::Response& response) {
    std::this_thread::sleep_for(500ms);
    response.set_content(R"({"header": {}})", "application/json");
  });
  Client client = Client::of_member(store.config(), 0, 0s);
  bool answered = false;
  for (int call = 0; call < 20 && !answered; ++call) {
    try {
      answered = client.call("/slow", Json::object()).contains("header");
    } catch (const Unanswered&) {
      continue;
    }
  }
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
