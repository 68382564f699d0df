// What the household's other screens have done while this page was cut off, as their places show.

import { fetchJson } from './page.js';

const AGE_ROUNDING_S = 2;
const OWN_SAVE_LAG_S = 5; // this page's last place may be dated a little after its last picture
const CREDITS_S = 20; // a page that is cut off in them may itself have finished the film

export const UNKNOWN = Symbol('the gateway answers, but cannot say');

// `screens` is how many it may have, once the page has been admitted.
export class Household {
  constructor(token, title) {
    Object.assign(this, { token, title });
  }

  list(path, query) {
    return fetchJson(path, query, this.token);
  }

  // Why the viewing should not go on by itself, or false, or UNKNOWN.
  // Null if the gateway is out of reach.
  async newsSince(viewing) {
    try {
      const { titles: films, other_ages_s: others } = await this.list('/api/unfinished', { others: 1 });
      const absence = (Date.now() - viewing.activeDate) / 1000;
      const isOwn = ({ film }) => film === this.title.film;
      const listed = films.find(isOwn);
      // A control of this page's may have been saved late, by a gateway that was only held up.
      const beyondTarget = listed?.position_s - viewing.target * this.title.length_s / this.title.frames;
      const isOwnControl = viewing.target !== null && viewing.target !== viewing.frame &&
        beyondTarget > -1 && beyondTarget < OWN_SAVE_LAG_S;
      if (!isOwnControl && (listed?.age_s < absence - OWN_SAVE_LAG_S || await this.hasMoved(viewing, listed))) {
        return 'this film went on at another screen';
      }
      const ages = [...others, ...films.filter((film) => !isOwn(film)).map((film) => film.age_s)];
      const played = ages.filter((age) => age < absence + AGE_ROUNDING_S);
      return played.length >= (this.screens ?? 1) && 'another screen has been playing';
    } catch (error) {
      if (error.unauthorized) return 'press Play to go on'; // a token that has expired gets no list
      if (error.refused) return false; // the opening will be refused too, and say why
      return error.answered ? UNKNOWN : null;
    }
  }

  // Whether the saved place is one that this page never reached.
  async hasMoved({ saved, frame, target }, listed) {
    if (!this.screens) return false;
    const { name, frames, length_s: length } = this.title;
    const own = [saved, frame, target].filter(Number.isInteger).map((place) => place * length / frames);
    if (listed) return listed.position_s < Math.min(...own) - 1 || listed.position_s > Math.max(...own) + 1;
    // A film leaves the list when it is finished, but also when it is retired.
    return saved > 0 && Math.max(...own) < length - CREDITS_S &&
      (await this.list('/api/titles', { q: name })).titles.some((film) => film.name === name);
  }
}
