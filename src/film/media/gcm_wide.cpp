#include "film/media/gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include "base/core/error.h"

namespace kvod::media {
namespace {

class WideGcm final : public Gcm {
 public:
  WideGcm() {
    ensure(library_ != nullptr, "the cipher library has its memory");
    init_mb_mgr_auto(library_.get(), nullptr);
    ensure(library_->imb_errno == 0, "the cipher library starts");
  }

  Tag encrypt(const Key& key, ByteView label, ByteView plaintext, std::uint8_t* out) override {
    return transform(library_->gcm256_enc, key, label, plaintext, out);
  }

  bool decrypt(const Key& key, ByteView label, std::span<std::uint8_t> text, Tag tag) override {
    const Tag found = transform(library_->gcm256_dec, key, label, text, text.data());
    return CRYPTO_memcmp(found.data(), tag.data(), tag.size()) == 0;
  }

 private:
  Tag transform(aes_gcm_enc_dec_t way, const Key& key, ByteView label, ByteView in,
                std::uint8_t* out) {
    library_->gcm256_pre(key.data(), &keys_);
    gcm_context_data context;
    Tag tag{};
    way(&keys_, &context, out, in.data(), in.size(), label.data(), label.data(), label.size(),
        tag.data(), tag.size());
    return tag;
  }

  alignas(64) gcm_key_data keys_;
  std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> library_{alloc_mb_mgr(0), free_mb_mgr};
};

}  // namespace

std::unique_ptr<Gcm> make_wide_gcm() {
  const bool suits = __builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("vpclmulqdq") &&
                     __builtin_cpu_supports("aes");
  return suits ? std::make_unique<WideGcm>() : nullptr;
}

}  // namespace kvod::media

#else

std::unique_ptr<kvod::media::Gcm> kvod::media::make_wide_gcm() { return nullptr; }

#endif
