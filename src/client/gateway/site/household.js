// What the household's other screens have done while this page was cut off, as their places show.

import { fetchJson } from './page.js';

const PATIENCE_MS = 30000;
const CREDITS_S = 20; // a page that is cut off in them may itself have finished the film

export class Household {
  constructor(token, title) {
    Object.assign(this, { token, title });
  }

  admitted(screens) {
    Object.assign(this, { screens, before: null });
  }

  // Once for each admission, to have something to compare with.
  note() {
    this.before = this.before ?? this.list('/api/unfinished').catch(() => null);
  }

  async list(path, query = {}) {
    return (await fetchJson(path, query, this.token, AbortSignal.timeout(PATIENCE_MS))).titles;
  }

  // Why the viewing should not go on by itself, or false. Null if the gateway is out of reach.
  async newsSince(viewing) {
    try {
      const films = await this.list('/api/unfinished');
      if (await this.hasMoved(viewing, films)) return 'this film went on at another screen';
      return await this.countOthersPlayed(films) >= this.screens && 'another screen has been playing';
    } catch (error) {
      return error.answered ? false : null;
    }
  }

  // Whether the saved place is one that this page never reached.
  async hasMoved({ saved, frame, target }, films) {
    const { name, frames, length_s: length } = this.title;
    const own = [saved, frame, target].filter(Number.isInteger).map((place) => place * length / frames);
    const listed = films.find((film) => film.name === name);
    if (listed) return listed.position_s < Math.min(...own) - 1 || listed.position_s > Math.max(...own) + 1;
    // A film leaves the list when it is finished, but also when it is renamed or retired.
    return saved > 0 && Math.max(...own) < length - CREDITS_S &&
      (await this.list('/api/titles', { q: name })).some((film) => film.name === name);
  }

  async countOthersPlayed(films) {
    const before = await this.before;
    const isAsBefore = ({ name, position_s: place }) =>
      before.some((film) => film.name === name && film.position_s === place);
    return before ? films.filter((film) => film.name !== this.title.name && !isAsBefore(film)).length : 0;
  }
}
