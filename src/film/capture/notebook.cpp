#include "film/capture/notebook.h"

#include "base/core/error.h"
#include "base/os/durable.h"
#include "film/capture/feed/sealing.h"
#include "film/media/file.h"
#include "protocol/auth/primitives.h"

namespace kvod::capture {

Notebook::Notebook(const std::filesystem::path& folder, const auth::Keys& keys)
    : path_(folder / "orders.kvod"), keys_(keys.derive("orders")) {}

Notes Notebook::read() const try {
  const media::File file(path_, media::File::Mode::kRead);
  const Bytes sealed = file.read(0, file.size());
  for (const Key& key : keys_.all()) {
    const std::optional<Bytes> plain = unseal(key, sealed);
    Notes notes;
    if (plain && notes.ParseFromArray(plain->data(), static_cast<int>(plain->size()))) return notes;
  }
  return {};
} catch (const Error&) {
  return {};
}

void Notebook::keep(const Notes& notes) {
  const std::string plain = notes.orders().empty() ? "" : notes.SerializeAsString();
  if (plain == kept_) return;
  if (plain.empty()) {
    remove(path_);
  } else {
    os::make_folders_durably(path_.parent_path());
    const std::filesystem::path draft = path_.string() + ".new";
    media::File file(draft, media::File::Mode::kWrite);
    file.resize(0);
    file.write(0, seal(keys_.current, auth::bytes_of(plain)));
    os::move_durably(draft, path_);
  }
  kept_ = plain;
}

}  // namespace kvod::capture
