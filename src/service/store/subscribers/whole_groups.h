#pragma once

#include <stop_token>

#include "service/store/etcd/router.h"
#include "service/store/session_report.h"

// A place that is not stored means "never watched" only in a group that has lost nothing. In group
// 0 the catalog shows that, since a restore writes it last. Any other group has a mark,
// keys::kWhole, and nodes take no place there to be absent without it.
//
// A group is marked once group 0 has a title, unless group 0 knew it under another name, in
// keys::kGroupNames. It has then been made anew alone, and waits for a restore, unless it had no
// slice and so has lost nothing.
namespace kvod::store {

// One member's part in that, until `stop`. `config` is of its own group, which is not group 0.
void keep_marking_whole(const StoreConfig& config, const std::stop_token& stop);

// `first` is a client of group 0, in all that follow.
bool has_lost_data(Client& first, Client& group, std::uint32_t number);
// Throws Error, saying what to do, if any group has.
void require_whole_groups(const StoreConfig& config, Client& first);
// For a router whose readers must not take what such a group has for all that there is.
Router::Vet refuse_lost_groups(const StoreConfig& config);

// Call before a group is given slices. If it has none, group 0 knows it by its present name.
void accept_if_unused(Client& first, Client& group, std::uint32_t number);
// Takes what a group has now for all that there is. If it was made anew, the places that it had
// after `restored_until` are noted as lost.
void accept_as_whole(Client& first, Client& group, std::uint32_t number, Date restored_until);
// When that was last done for a group that had lost its data.
std::optional<Date> last_loss_accepted(Client& first);
// Whether a backup of that date may hold such places.
bool may_hold_lost_places(Client& first, Date backed_up);

}  // namespace kvod::store
