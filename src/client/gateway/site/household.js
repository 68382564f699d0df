// What the household's other screens have done while this page was out of touch, as their places show.

const AGE_ROUNDING_S = 2;
const SAME_MOMENT_S = 1; // ages are rounded down, so this is surely after the viewer's key
const OWN_SAVE_LAG_S = 5; // this page's last place may be dated a little after its last picture
const CREDITS_S = 20; // a page that is cut off in them may itself have finished the film
const ASK_VIEWER = 'press Play to go on';

export const OUT_OF_REACH = Symbol('the gateway does not answer');
export const UNKNOWN = Symbol('the gateway answers, but cannot say');

const secondsIn = (title, frame) => frame * title.length_s / title.frames;

// A gateway that was only held up saves the page's last key late. But another screen may have
// resumed from there, or its place be hidden behind that one, so only the viewer can say.
function mayBeOwnKey({ title, frame, target }, listed) {
  const beyond = listed?.position_s - secondsIn(title, target);
  return target !== null && target !== frame && beyond > -1 && beyond < OWN_SAVE_LAG_S;
}

export class Household {
  // `list` fetches a path of the gateway's, as JSON.
  constructor(list) {
    this.list = list;
  }

  // Why the viewing should not go on, or false, or one of the symbols above. `absence()` is the
  // seconds since its viewer was last known to be here.
  async newsSince(viewing, absence) {
    try {
      const { titles: films, other_ages_s: others } = await this.list('api/unfinished', { others: 1 });
      const isOwn = ({ film }) => film === viewing.title.film;
      const seconds = absence();
      const listed = films.find(isOwn);
      if (await this.hasGoneOn(viewing, listed, seconds)) {
        return mayBeOwnKey(viewing, listed) ? ASK_VIEWER : 'this film went on at another screen';
      }
      const ages = [...others, ...films.filter((film) => !isOwn(film)).map((film) => film.age_s)];
      // A key outranks what was playing when it was pressed.
      const margin = viewing.pressedAt === null ? AGE_ROUNDING_S : -SAME_MOMENT_S;
      const played = ages.filter((age) => age < seconds + margin);
      return played.length >= (viewing.screens ?? 1) && 'another screen has been playing';
    } catch (error) {
      if (error.unauthorized) return ASK_VIEWER; // a token that has expired gets no list
      if (error.refused) return false; // the opening will be refused too, and say why
      return error.answered ? UNKNOWN : OUT_OF_REACH;
    }
  }

  // Whether the saved place is newer than this page's absence, or one that this page never reached.
  // Only a page that has been admitted knows `screens`, and only that can have saved a place.
  async hasGoneOn({ title, screens, saved, frame, target }, listed, absence) {
    if (!screens) return listed?.age_s < absence - SAME_MOMENT_S;
    if (listed?.age_s < absence - OWN_SAVE_LAG_S) return true;
    const own = [saved, frame, target].filter(Number.isInteger).map((place) => secondsIn(title, place));
    if (listed) return listed.position_s < Math.min(...own) - 1 || listed.position_s > Math.max(...own) + 1;
    // A film leaves the list when it is finished, but also when it is retired.
    return saved > 0 && Math.max(...own) < title.length_s - CREDITS_S &&
      (await this.list('api/titles', { film: title.film })).total > 0;
  }
}
