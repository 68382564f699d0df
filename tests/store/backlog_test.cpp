// An access node's writes after an outage, when every box waits and asks again through other nodes.
#include "service/store/sessions/backlog.h"

#include <atomic>
#include <latch>

#include "real_store.h"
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
                       return std::vector<Entry>{{name, after}};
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
  io::Loop loop;
  std::atomic<bool> holds_the_next = false;
  std::latch released(1);
  // The thread that writes batches is held as it hands over an answer, so that a backlog forms.
  EtcdSessionStore node(store.start_all().config(), [&](io::Task task) {
    const bool holds = holds_the_next.exchange(false);
    loop.post(std::move(task));
    if (holds) released.wait();
  });
  std::size_t saved = 0;
  const auto save = [&](std::uint64_t subscriber) {
    node.save({.viewing = {SubscriberId{subscriber}, TitleId{1}}, .frame = 1},
              [&](Time, SaveOutcome) { ++saved; });
  };
  run_until(loop, [&] { return !node.stop_list().stale; });  // its follower posts no more
  holds_the_next = true;
  save(1);
  run_until(loop, [&] { return saved == 1; });

  std::optional<std::size_t> saves_before_the_resume;
  node.recall({SubscriberId{1}, TitleId{1}}, 0,
              [&](Time, const Recalled&) { saves_before_the_resume = saved - 1; });
  for (std::uint64_t box = 2; box < 2000; ++box) save(box);
  released.count_down();
  run_until(loop, [&] { return saves_before_the_resume.has_value(); });
  // It is in the first batch, or in its second round.
  EXPECT_LT(saves_before_the_resume, 2 * Backlog::kBatchKeys);
}

}  // namespace
}  // namespace kvod::store
