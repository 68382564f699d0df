#include "film/media/read_pool.h"

namespace kvod::media {

ReadPool::ReadPool() {
  for (int i = 0; i < kThreads; ++i) {
    threads_.emplace_back([this](const std::stop_token& stop) { work(stop); });
  }
}

bool ReadPool::submit(TitleId title, std::function<void()> read) {
  std::unique_lock lock(mutex_);
  Film& film = films_[title];
  if (film.admitted == kThreadsForOneFilm) {
    if (film.waiting.size() == kMaxWaitingForOneFilm) return false;
    film.waiting.push_back(std::move(read));
    return true;
  }
  ++film.admitted;
  ready_.push_back({title, std::move(read)});
  lock.unlock();
  wake_.notify_one();
  return true;
}

void ReadPool::work(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (wake_.wait(lock, stop, [this] { return !ready_.empty(); }) && !stop.stop_requested()) {
    const Job job = std::move(ready_.front());
    ready_.pop_front();
    lock.unlock();
    job.read();
    lock.lock();
    finished(job.title);
  }
}

void ReadPool::finished(TitleId title) {
  Film& film = films_.at(title);
  if (!film.waiting.empty()) {
    ready_.push_back({title, std::move(film.waiting.front())});
    film.waiting.pop_front();
  } else if (--film.admitted == 0) {
    films_.erase(title);
  }
}

}  // namespace kvod::media
