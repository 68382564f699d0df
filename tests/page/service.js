// A gateway and its cluster as the manual describes them, for one household and one programme.
// It believes all that a page says, so it is the page that must keep the household's promises.
/* eslint-env node */

const FPS = 10; // so a step of the model is a frame
const LATE_MS = 2500;
const LONG_OUTAGE_MS = 10000;
const SAVE_EVERY_MS = 10000;
const MOST_AHEAD = 2 * FPS;

// One admission of the page. `viewer` is present, earlier (at a late key), away or reconnecting.
class Session {
  constructor(service, wire, viewing, frame, { reconnect, errand }) {
    Object.assign(this, { service, wire, viewing, errand, frame, sent: frame - 1, speed: errand ? 0 : 1 });
    Object.assign(this, { viewer: reconnect ? 'reconnecting' : 'present', touched: service.now, reached: null });
    Object.assign(this, { first: frame, heardAt: service.now, savedAt: -Infinity });
  }

  hear({ frame, line, age, sentAt }) {
    const { service } = this;
    const delay = service.now - sentAt + age;
    const [verb, amount] = line.split(' ');
    if (service.now - this.heardAt >= LONG_OUTAGE_MS && this.viewer !== 'reconnecting') this.viewer = 'away';
    this.heardAt = service.now;
    const wasSent = (frame - this.frame) * this.speed >= 0 && (this.sent - frame) * this.speed >= 0;
    if (frame >= 0 && this.speed !== 0 && wasSent && (frame !== this.frame || this.reached === null)) {
      Object.assign(this, { frame, reached: sentAt });
      if (this.viewer === 'reconnecting' && frame - this.first >= 2 * FPS) this.viewer = 'away';
      if (delay < LATE_MS && verb !== 'pause') service.pagePlays(this);
    }
    if (verb === '' || service.session !== this) return;
    if (verb === 'quit') service.close(this, true);
    else if (verb === 'live' && !service.isOnAir) this.wire.tell({ event: 'over' });
    else this.press(verb, Number(amount), delay);
  }

  press(verb, amount, delay) {
    const { service } = this;
    const wasPresent = this.viewer === 'present';
    if (verb !== 'pause' || this.viewer !== 'reconnecting') {
      this.viewer = delay >= LATE_MS ? 'earlier' : 'present';
      this.touched = Math.max(this.touched, service.now - (delay >= LATE_MS ? delay : 0));
    }
    if (verb === 'jump') service.witness.askedFor(amount);
    if (verb === 'jump') this.goTo(amount, 1);
    else if (verb === 'skip') this.goTo(this.frame + amount * FPS, 1);
    else if (verb === 'live') this.goTo(Infinity, 1);
    else if (verb === 'scan') this.goTo(this.frame, amount);
    else if (verb === 'play' && this.speed !== 1) this.goTo(this.frame, 1);
    else if (verb === 'pause' && this.speed !== 0) this.goTo(this.frame, 0);
    else if (verb === 'bookmark') this.wire.tell({ event: 'bookmarked', frame: this.frame });
    if (!wasPresent) this.save();
  }

  goTo(frame, speed, automatic = false) {
    this.frame = Math.max(0, Math.min(frame, this.service.edge));
    Object.assign(this, { speed, sent: this.frame - speed });
    if (speed !== 0) this.reached = this.service.now;
    const event = { 0: 'paused', 1: 'playing' }[speed] ?? 'scanning';
    this.wire.tell({ event, frame: this.frame, speed, automatic });
    this.save();
  }

  save(leaves = false) {
    if (this.errand || this.viewer === 'reconnecting' || this.reached === null) return;
    this.savedAt = this.service.now;
    this.service.savePage(this, leaves);
    this.wire.tell({ event: 'saved', frame: this.frame });
  }

  step() {
    const { service, speed } = this;
    if (speed === 0 || Math.abs(this.sent - this.frame) >= MOST_AHEAD * Math.abs(speed)) return;
    const next = this.sent + speed;
    if (next >= 0 && next <= service.edge) {
      this.wire.tell({ event: 'frame', frame: this.sent = next });
      if (service.now - this.savedAt >= SAVE_EVERY_MS) this.save();
    } else if (speed !== 1) {
      this.goTo(next, 1, true);
    } else if (!service.isOnAir && this.frame === service.edge) {
      service.close(this, false, 'The end');
    }
  }
}

class Service {
  // `witness` is told of all that the page's words lead to.
  constructor(screens, witness) {
    Object.assign(this, { screens, witness, now: 0, edge: 6000, plannedFrames: 100000, isOnAir: true });
    Object.assign(this, { session: null, viewing: null, viewings: 0, television: null });
    // The household's place in the programme, the page's own, and when the television last played each film.
    Object.assign(this, { place: null, own: null, televisionPlayed: { same: -Infinity, other: -Infinity } });
  }

  get title() {
    const frames = this.isOnAir ? this.plannedFrames : this.edge + 1;
    return { name: 'News', film: 'f', id: 'e', frames, length_s: frames / FPS, place_shift: 0 };
  }

  get resume() {
    return this.own?.at > (this.place?.at ?? -Infinity) ? this.own : this.place;
  }

  list(path) {
    const ageOf = (date) => Math.floor((this.now - date) / 1000);
    if (path === 'api/titles') return { total: 1 };
    this.witness.listedAt = this.now;
    const { resume, televisionPlayed: { other } } = this;
    return {
      titles: resume ? [{ film: 'f', position_s: resume.frame / FPS, age_s: ageOf(resume.at) }] : [],
      other_ages_s: other > -Infinity ? [ageOf(other)] : [],
    };
  }

  open(wire, opening) {
    const { reconnect, pass, frame } = opening;
    const goesOn = pass && pass === this.viewing?.pass;
    if (reconnect && pass && !goesOn) return wire.tell({ event: 'refused', text: 'displaced' });
    if (frame === 'live' && !this.isOnAir) return wire.tell({ event: 'over' });
    if (typeof frame === 'number') this.witness.askedFor(frame);
    if (this.session) this.close(this.session, false, 'displaced');
    if (!reconnect || !goesOn) this.viewing = { pass: `pass ${++this.viewings}`, opened: this.now };
    const first = Math.min(this.edge, frame === 'live' ? Infinity : frame ?? this.resume?.frame ?? 0);
    this.session = wire.session = new Session(this, wire, this.viewing, first, opening);
    wire.tell({ event: 'admitted', frame: first, pass: this.viewing.pass, screens: this.screens, bookmarks: [] });
    return reconnect ? undefined : this.pagePlays(this.session);
  }

  close(session, leaves, text = null) {
    if (this.session !== session) return;
    session.save(leaves);
    this.session = null;
    if (text) session.wire.tell({ event: 'closed', text });
    if (leaves) this.viewing = null;
  }

  pagePlays({ viewing }) {
    if (this.screens > 1 || !this.television || this.television.began > viewing.opened) return;
    this.witness.stopped(this.television, viewing.opened);
    this.stopTelevision();
  }

  savePage({ frame, reached, viewer, touched, viewing }, leaves) {
    const dates = { present: reached, earlier: touched, away: leaves ? viewing.opened : -Infinity };
    this.own = { frame, at: reached };
    // No place counts as of later than it was reached.
    if (Math.min(dates[viewer], reached) <= this.televisionPlayed.same) return;
    if (this.place?.television) this.witness.moved(this.place.television, touched);
    this.place = this.own;
  }

  startTelevision(film, frame) {
    this.television = { film, frame: frame ?? this.place?.frame ?? 0, began: this.now };
    this.saveTelevision();
  }

  stopTelevision() {
    this.saveTelevision();
    this.television = null;
  }

  saveTelevision() {
    const { television } = this;
    this.televisionPlayed[television.film] = television.savedAt = this.now;
    if (television.film === 'same') this.place = { frame: television.frame, at: this.now, television };
  }

  // The cluster goes on while its gateway is frozen.
  step(gatewayRuns) {
    const { television, session } = this;
    this.now += 1000 / FPS;
    if (this.isOnAir) this.edge += 1;
    if (television) television.frame += 1;
    if (television && this.now - television.savedAt >= SAVE_EVERY_MS) this.saveTelevision();
    if (!session || !gatewayRuns) return;
    if (this.screens === 1 && television?.began > session.viewing.opened) {
      session.viewer = session.viewer === 'reconnecting' ? session.viewer : 'away';
      this.close(session, false, 'displaced');
      this.viewing = null;
    } else {
      session.step();
    }
  }
}

module.exports = { FPS, LATE_MS, Service };
