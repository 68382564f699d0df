#pragma once

#include <map>

#include "client/settop/screen.h"

namespace kvod::settop {

// Puts what a box reports into words, for a Screen.
class Narrator final : public box::Observer {
 public:
  Narrator(Screen& screen, std::shared_ptr<BlockStore> store)
      : screen_(screen), store_(std::move(store)) {}

  bool has(const wire::BlockName& name) override;
  std::optional<BlockIndex> next_held(TitleId title, BlockIndex from) override;
  bool inspect(const wire::BlockName& name, ByteView plaintext) override;
  void admitted(Time now, const Title& title, FrameIndex frame,
                std::span<const FrameIndex> bookmarks, AccessId node) override;
  void is_live(Time now, FrameIndex edge, const Extent& extent) override;
  void refused_with(Time now, box::Refusal code, std::string_view reason) override;
  void granted(Time now, const std::string& grant) override;
  void reached_end(Time now) override;
  void moved(Time now, AccessId node) override;
  void recalled(Time now, const box::Recalled& recalled) override;
  void listed(Time now, const std::optional<std::vector<box::Unfinished>>& films) override;
  void token_rejected(Time now) override;
  void stopped_at(Time /*now*/, FrameIndex picture) override { shown_ = picture; }
  void closed(Time now, box::CloseReason reason) override;
  void took_effect(Time now, const box::Command& command) override;
  void presented(const box::FrameRun& run) override;
  void gap(Time now, FrameIndex first, FrameIndex count, std::string_view reason) override;
  void stalled(Time now, FrameIndex frame, Duration held) override;
  void line_failed(Time now, double loss, Duration rest) override;
  void waiting(Time now, FrameIndex frame) override;
  void failed_to_start(Time now, FrameIndex frame) override;
  void interrupted(Time now) override;
  void saving(Time now, std::uint64_t id, FrameIndex frame, box::SaveKind kind) override;
  void saved(Time now, std::uint64_t id) override;
  void not_saved(Time now, std::uint64_t id, std::string_view reason) override;

 private:
  std::string clock(FrameIndex frame) const;

  Screen& screen_;
  std::shared_ptr<BlockStore> store_;  // may be null
  Title title_;
  std::vector<box::ScreenPlace> others_;
  FrameIndex shown_ = 0;
  std::optional<Notice::Live> live_;  // for the notice of admission
  bool is_open_ = false;
  std::map<std::uint64_t, Notice> saves_;  // what to say of each once it is acknowledged
};

}  // namespace kvod::settop
