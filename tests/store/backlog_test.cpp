// An access node's writes after an outage, when every box waits and asks again through other nodes.
#include <future>

#include "real_store.h"
#include "service/store/sessions/batch_writer.h"
#include "service/store/sessions/etcd_session_store.h"

namespace kvod::store {
namespace {

constexpr std::size_t kKeys = 100;

BatchWriter::Batch batch_that_sets(char letter) {
  BatchWriter::Batch batch;
  for (std::size_t key = 0; key < kKeys; ++key) {
    BatchWriter::Requests& requests = batch[fmt::format("key/{}", key)];
    requests.kind = {[](std::string_view) {},
                     [](const std::string& name, const std::string&, const std::string& after) {
                       return std::vector{put(name, after)};
                     }};
    requests.queue.push_back({[letter](std::string& value) {
      value = std::string(1, letter);
      return [](Time) {};
    }});
  }
  return batch;
}

TEST(Backlog, OfKeysThatAnotherNodeHasChangedTakesOneWriteForEachBatch) {
  RealStore store(1);
  Client client(store.start_all().config(), kPatience);
  BatchWriter first(client);
  BatchWriter second(client);
  const auto count_writes = [](BatchWriter& writer, char letter) {
    int writes = 0;
    for (BatchWriter::Batch batch = batch_that_sets(letter); !batch.empty(); ++writes) {
      writer.commit(batch);
    }
    return writes;
  };
  for (int round = 0; round < 2; ++round) {
    count_writes(first, 'a');
    count_writes(second, 'b');
  }
  EXPECT_EQ(count_writes(first, 'a'), 1);
  EXPECT_EQ(count_writes(second, 'b'), 1);
  EXPECT_EQ(client.read("key/0").value().value, "b");
}

TEST(Backlog, OfSavesHoldsUpNoResume) {
  RealStore store(1);
  std::promise<void> held;
  std::promise<void> released;
  std::promise<std::size_t> saves_before_the_resume;
  std::size_t saved = 0;  // only by the node's own thread
  EtcdSessionStore node(store.start_all().config(), [](const io::Task& task) { task({}); });
  const auto save = [&](std::uint64_t subscriber, std::function<void(Time, SaveOutcome)> done) {
    node.save({.viewing = {SubscriberId{subscriber}, TitleId{1}}, .frame = 1}, std::move(done));
  };

  save(1, [&](Time, SaveOutcome) {
    held.set_value();
    released.get_future().wait();
  });
  ASSERT_EQ(held.get_future().wait_for(kPatience), std::future_status::ready);
  node.recall({SubscriberId{1}, TitleId{1}}, 0,
              [&](Time, const Recalled&) { saves_before_the_resume.set_value(saved); });
  for (std::uint64_t box = 2; box < 2000; ++box) save(box, [&](Time, SaveOutcome) { ++saved; });
  released.set_value();

  std::future<std::size_t> answer = saves_before_the_resume.get_future();
  ASSERT_EQ(answer.wait_for(kPatience), std::future_status::ready);
  EXPECT_LT(answer.get(), 2 * 128);  // it is in the first batch, or in its second round
}

}  // namespace
}  // namespace kvod::store
