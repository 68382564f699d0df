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

  void begin(Direction direction, const Key& key, ByteView label) override {
    library_->gcm256_pre(key.data(), &keys_);
    library_->gcm256_init(&keys_, &context_, label.data(), label.data(), label.size());
    update_ = direction == Direction::kEncrypt ? library_->gcm256_enc_update
                                               : library_->gcm256_dec_update;
  }

  void transform(ByteView in, std::uint8_t* out) override {
    update_(&keys_, &context_, out, in.data(), in.size());
  }

  Tag end_encrypting() override {
    Tag tag{};
    library_->gcm256_enc_finalize(&keys_, &context_, tag.data(), tag.size());
    return tag;
  }

  bool end_decrypting(Tag tag) override {
    Tag found{};
    library_->gcm256_dec_finalize(&keys_, &context_, found.data(), found.size());
    return CRYPTO_memcmp(found.data(), tag.data(), tag.size()) == 0;
  }

 private:
  alignas(64) gcm_key_data keys_;
  gcm_context_data context_;
  aes_gcm_enc_dec_update_t update_ = nullptr;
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
