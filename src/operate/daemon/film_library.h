#pragma once

#include "film/recording/log_keeper.h"
#include "film/replication/placement_watch.h"
#include "film/replication/replicator.h"
#include "film/replication/stocktaker.h"
#include "operate/daemon/attachment_keeper.h"
#include "operate/daemon/shell.h"
#include "service/server/server.h"
#include "service/store/catalog/disk_register.h"
#include "service/store/catalog/enrolment.h"
#include "service/store/catalog/silence_watch.h"

namespace kvod::daemon {

// Ties a server's films to the cluster: it enrols the server with its inventory, keeps that up to
// date, and has the films copied as the directory says.
class FilmLibrary {
 public:
  // Keeps the references.
  FilmLibrary(Shell& shell, media::AssetFolder& assets, recording::Recordings& recordings,
              const server::Server& server);

  void directory_changed(const std::vector<TitleId>& titles);
  void set_leaving(bool leaving) { leaving_ = leaving; }

  Json status() const;
  Troubles troubles() const;
  bool lacks_its_disk() const { return awaited_ > 0 && assets_.condition().films == 0; }

 private:
  void review(Time now);
  void review_awaited();
  std::optional<std::string> why_bitrate_is_too_low() const;
  Inventory take_stock(Time now) const;

  Shell& shell_;
  media::AssetFolder& assets_;
  recording::Recordings& recordings_;
  const server::Server& server_;
  bool leaving_ = false;
  replication::PlacementWatch placement_;
  std::set<TitleId> lost_;   // the films that belong here, and no server has
  std::size_t awaited_ = 0;  // the titles on view that it lacks since its disk changed
  Time review_awaited_at_;
  replication::Replicator replicator_;
  recording::LogKeeper learner_;
  replication::Stocktaker stocktaker_;
  store::Enrolment enrolment_;
  store::DiskRegister disks_;
  AttachmentKeeper attachments_;
  std::optional<store::SilenceWatch> silences_;  // of a lookout
  io::Timer reviewing_;
};

}  // namespace kvod::daemon
