// Recorders that crash, stall and are cut off from each other propose different contents for the
// same blocks, to servers that lose power in the midst of a write.

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "base/core/error.h"
#include "base/core/random.h"
#include "film/media/seal.h"
#include "film/recording/chunk.h"
#include "film/recording/chunk_log.h"
#include "film/recording/proposal.h"
#include "film/recording/test_voter.h"

namespace kvod::recording {
namespace {

constexpr TitleId kTitle{7};
constexpr Key kKey{1, 2, 3};
constexpr BlockIndex kBlocks = 24;
constexpr std::size_t kVoters = 3;
constexpr std::size_t kPlaintextBytes = 64;

class Model {
 public:
  explicit Model(std::uint64_t seed) : random_(seed) {
    for (Server& server : servers_) server.boot_as_a_first_voter();
  }

  void run() {
    for (int step = 0; step < 3000; ++step) take_step(true);
    for (Recorder& recorder : recorders_) recorder.cut_from = kVoters;
    for (int step = 0; step < 100'000 && recorders_[0].block < kBlocks; ++step) take_step(false);
    EXPECT_EQ(recorders_[0].block, kBlocks) << "the recording ends once the faults do";
  }

  int contested_blocks() const {
    return static_cast<int>(std::ranges::count_if(seals_, [](int seals) { return seals > 1; }));
  }

 private:
  struct Recorder {
    BlockIndex block = 0;
    std::optional<Proposal> proposal;
    std::uint64_t beaten = 0;
    std::size_t cut_from = kVoters;
  };
  struct Message {
    std::size_t recorder;
    std::size_t voter;
    Request request;
    std::optional<Reply> reply;
  };

  void take_step(bool faults) {
    const std::size_t who = random_.below(recorders_.size());
    Server& server = servers_[random_.below(kVoters)];
    if (faults && random_.chance(0.01)) {
      // A restart, or a long pause, takes it back to blocks that it has sealed before.
      recorders_[who] = {.block = std::max(0, recorders_[who].block - 3)};
    }
    if (faults && random_.chance(0.01)) recorders_[who].cut_from = random_.below(kVoters + 1);
    if (faults && random_.chance(0.02)) server.disk.tears = random_.next();
    if (random_.chance(0.02)) learn(server, servers_[random_.below(kVoters)]);
    if (network_.empty() || !recorders_[who].proposal || (faults && random_.chance(0.02))) {
      propose(who);
    }
    if (network_.empty()) return;
    const auto next =
        network_.begin() + std::ptrdiff_t(faults ? random_.below(network_.size()) : 0);
    Message message = *next;
    if (!faults || !random_.chance(0.05)) network_.erase(next);
    const bool lost = recorders_[message.recorder].cut_from == message.voter;
    if (!lost && !(faults && random_.chance(0.1))) deliver(std::move(message));
  }

  void propose(std::size_t who) {
    Recorder& recorder = recorders_[who];
    if (recorder.block == kBlocks) return;
    if (recorder.proposal) recorder.beaten = recorder.proposal->highest_ballot();
    const auto drawn = static_cast<std::uint32_t>(random_.next());
    recorder.proposal.emplace(recorder.block, kVoters,
                              Proposal::ballot_after(recorder.beaten, drawn), seal(recorder.block));
    broadcast(who);
  }

  // One key and nonce give one key stream, whatever is sealed. So none may come twice.
  Chunk seal(BlockIndex block) {
    Bytes plaintext(kPlaintextBytes);
    for (std::uint8_t& byte : plaintext) byte = random_.next();
    Chunk chunk = seal_chunk(kKey, kTitle, block, plaintext, plaintext);
    for (const wire::Track track : {wire::Track::kPlay, wire::Track::kScan}) {
      const wire::BlockRef sealed = block_in(chunk, {kTitle, track, block});
      Bytes opened;
      EXPECT_TRUE(media::unseal(kKey, *sealed, opened, media::Sealing::kSalted));
      EXPECT_EQ(opened, plaintext);
      for (std::size_t at = 0; at < opened.size(); ++at) opened[at] ^= sealed->payload(0)[at];
      EXPECT_TRUE(key_streams_.insert(opened).second) << "a key and nonce have sealed twice";
    }
    ++seals_[block];
    return chunk;
  }

  void broadcast(std::size_t who) {
    for (std::size_t voter = 0; voter < kVoters; ++voter) {
      network_.push_back({who, voter, recorders_[who].proposal->request()});
    }
  }

  std::optional<Reply> ask(Server& server, const Request& request) {
    std::optional<Reply> reply;
    try {
      reply = server.log->answer(request);
    } catch (const Error&) {
      server.boot();
    }
    if (const std::optional<Chunk> shown = server.log->read(request.block())) {
      const std::string bytes = shown->SerializeAsString();
      EXPECT_EQ(shown_.try_emplace(request.block(), bytes).first->second, bytes) << "two writers";
      const auto has_synced_it = [&](const Server& one) {
        return !std::ranges::search(one.disk.bytes, Bytes(bytes.begin(), bytes.end())).empty();
      };
      EXPECT_GE(std::ranges::count_if(servers_, has_synced_it), 2);
    }
    return reply;
  }

  void learn(Server& server, Server& peer) {
    const BlockIndex block = server.log->chosen().first_absent(0);
    const std::optional<Reply> reply = ask(peer, request_for(Request::FETCH, block));
    if (!reply || reply->verdict() != Reply::CHOSEN) return;
    Request lesson = request_for(Request::TEACH, block);
    *lesson.mutable_chunk() = reply->chunk();
    ask(server, lesson);
  }

  void deliver(Message message) {
    if (!message.reply) {
      message.reply = ask(servers_[message.voter], message.request);
      if (message.reply) network_.push_back(std::move(message));
      return;
    }
    Recorder& recorder = recorders_[message.recorder];
    std::optional<Proposal>& proposal = recorder.proposal;
    if (!proposal || proposal->request().ballot() != message.request.ballot() ||
        !proposal->hear(message.voter, message.request.kind(), *message.reply)) {
      return;
    }
    if (proposal->state() == Proposal::State::kOpen) return broadcast(message.recorder);
    if (proposal->state() == Proposal::State::kOutbid) return;
    EXPECT_EQ(proposal->chunk().SerializeAsString(), shown_[recorder.block]);
    const auto shows_it = [&](const Server& one) { return one.log->has(recorder.block); };
    EXPECT_GE(std::ranges::count_if(servers_, shows_it), 2);
    recorder = {.block = recorder.block + 1, .cut_from = recorder.cut_from};
  }

  Random random_;
  std::array<Server, kVoters> servers_;
  std::array<Recorder, 2> recorders_;
  std::deque<Message> network_;
  std::set<Bytes> key_streams_;
  std::array<int, kBlocks> seals_{};
  std::map<BlockIndex, std::string> shown_;
};

TEST(Agreement, EachBlockHasOneWriterAndNoKeyAndNonceSealTwice) {
  int contested = 0;
  for (std::uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Model model(seed);
    model.run();
    contested += model.contested_blocks();
  }
  EXPECT_GT(contested, 400);
}

class OneServer : public testing::Test, public Server {
 protected:
  OneServer() { boot_as_a_first_voter(); }

  void teach(BlockIndex block) {
    Request lesson = request_for(Request::TEACH, block);
    *lesson.mutable_chunk() = seal_chunk(kKey, kTitle, block, Bytes(500, 1), Bytes(50, 2));
    ASSERT_EQ(log->answer(lesson).verdict(), Reply::CHOSEN);
  }
  Reply::Verdict prepare(BlockIndex block) {
    return log->answer(request_for(Request::PREPARE, block, 1)).verdict();
  }
};

TEST_F(OneServer, WithAnEmptyDiskCatchesUpBeforeItVotes) {
  EXPECT_EQ(prepare(20), Reply::ABSTAINS);
  for (BlockIndex block = 0; block < 20; ++block) teach(block);
  EXPECT_EQ(prepare(20), Reply::GRANTED);
}

TEST_F(OneServer, NeverGivesADamagedChunkAndTakesItAgain) {
  teach(0);
  teach(1);
  disk.bytes[200] ^= 1;
  boot();
  EXPECT_FALSE(log->read(0));
  EXPECT_EQ(prepare(0), Reply::ABSTAINS);
  EXPECT_TRUE(log->read(1));
  teach(0);
  boot();
  EXPECT_TRUE(log->read(0));
}

TEST_F(OneServer, LosesOnlyTheRecordWhoseHeaderIsDamaged) {
  teach(0);
  const std::size_t header = disk.bytes.size();
  for (BlockIndex block = 1; block < 4; ++block) teach(block);
  const Bytes sound = disk.bytes;
  for (std::size_t at = header; at < header + 40; ++at) {
    disk.bytes = sound;
    disk.bytes[at] ^= 1;
    boot();
    teach(4);
    boot();
    for (BlockIndex block = 0; block < 5; ++block) {
      ASSERT_EQ(log->read(block).has_value(), block != 1) << block;
    }
  }
}

TEST_F(OneServer, TakesNoEarlierChunkForTheChosenOneWhoseHeaderIsDamaged) {
  std::size_t header = 0;
  for (const std::uint64_t ballot : {1, 2}) {
    header = disk.bytes.size();
    ASSERT_EQ(log->answer(request_for(Request::ACCEPT, 0, ballot)).verdict(), Reply::GRANTED);
  }
  ASSERT_EQ(log->answer(request_for(Request::COMMIT, 0, 2)).verdict(), Reply::CHOSEN);
  disk.bytes[header] ^= 1;
  boot();
  EXPECT_FALSE(log->has(0));
}

// What it takes up from any damage is a part of what it had.
TEST_F(OneServer, SurvivesAnyDamageToItsLogOrItsRequests) {
  for (BlockIndex block = 0; block < 5; ++block) teach(block);
  const Bytes sound = disk.bytes;
  Random random(1);
  for (int round = 0; round < 3000; ++round) {
    disk.bytes = sound;
    disk.bytes[random.below(sound.size())] = random.next();
    if (random.chance(0.3)) disk.bytes.resize(random.below(sound.size()));
    boot();
    for (BlockIndex block = 0; block < 5; ++block) {
      const wire::BlockName name{kTitle, wire::Track::kPlay, block};
      Bytes opened;
      if (const std::optional<Chunk> chunk = log->read(block)) {
        ASSERT_TRUE(media::unseal(kKey, *block_in(*chunk, name), opened, media::Sealing::kSalted));
      }
    }
    Request wild =
        request_for(static_cast<Request::Kind>(random.below(8)),
                    static_cast<BlockIndex>(random.next()) >> random.below(32), random.next());
    wild.mutable_chunk()->mutable_play()->set_bytes(random.next() >> random.below(64));
    EXPECT_FALSE(block_in(wild.chunk(), {kTitle}));
    log->answer(wild);
  }
}

}  // namespace
}  // namespace kvod::recording
