// Drives the page's own controller through keys, reloads, late delivery, lost sessions, a second
// screen and a programme's end, in virtual time and any order.
//
//   node model.js FIRST_SEED SEEDS [TEXT ITS_REPLACEMENT]
//
// The last two break the controller on purpose. It prints, as JSON, what happened and the first
// broken promise, if there was one.
/* eslint-env node */

const { readFileSync } = require('fs');
const { join } = require('path');
const { FPS, LATE_MS, Service } = require('./service.js');

const EVENTS = 60;
const SAME_MOMENT_MS = 7000; // two screens that begin within this may go either way

async function loadController(text, replacement) {
  const read = (name) => readFileSync(join(__dirname, '../../src/client/gateway/site', name), 'utf8');
  const asModule = (source) => `data:text/javascript;base64,${Buffer.from(source).toString('base64')}`;
  let source = read('viewing.js').replace('./household.js', asModule(read('household.js')));
  if (text && source.split(text).length !== 2) throw new Error(`viewing.js does not have this once: ${text}`);
  if (text) source = source.replace(text, replacement);
  return import(asModule(source));
}

// Marsaglia's xorshift.
function dice(seed) {
  let state = Math.imul(seed + 1, 2654435761) || 1;
  return () => {
    state ^= state << 13;
    state ^= state >>> 17;
    state ^= state << 5;
    return (state >>> 0) / 2 ** 32;
  };
}

class Broken extends Error {}

// Knows what the viewer really did, and holds against it all that the service is led to do.
class Witness {
  constructor(count) {
    // A reload or a bookmark in a moving film shows that somebody is there, and is no key.
    Object.assign(this, { count, keyAt: -Infinity, thereAt: -Infinity, furthest: 0, skipped: 0 });
    this.listedAt = -Infinity;
  }

  // A screen that begins between the page's look at the household and its opening cannot be seen.
  wasUnseen(began, openedAt) {
    return this.listedAt <= began && openedAt - this.listedAt <= 2 * LATE_MS;
  }

  stopped({ began }, openedAt) {
    this.count('a key stopped the television');
    if (this.keyAt >= began - SAME_MOMENT_MS || this.wasUnseen(began, openedAt)) return;
    throw new Broken('a screen was stopped with no key');
  }

  // `touched` is when the service was led to think that the viewer last did something.
  moved({ began }, touched) {
    this.count('a key took the place back');
    const actedAt = Math.max(this.keyAt, this.thereAt);
    if (actedAt >= began - SAME_MOMENT_MS || touched < began || this.wasUnseen(began, touched)) return;
    throw new Broken('a place was moved with no key');
  }

  askedFor(frame) {
    if (frame > this.furthest + this.skipped) throw new Broken('the page went to a frame that nobody asked for');
  }
}

// A link, with what is on its way in each direction.
class Wire {
  constructor(home, viewing) {
    Object.assign(this, { home, viewing, up: [{ greets: true }], down: [], heardAt: home.service.now });
    Object.assign(this, { frame: -1, reported: -1 });
  }

  shows(frame) {
    this.frame = frame;
  }

  send(line, age = 0) {
    this.reported = this.frame;
    if (this.hasAsked) this.up.push({ frame: this.frame, line, age, sentAt: this.home.service.now });
  }

  close(lastLine) {
    this.send(lastLine);
    this.up.push({ closes: true });
    this.viewing = null;
  }

  tell(notice) {
    this.down.push(notice);
  }

  cut() {
    Object.assign(this, { up: [{ closes: true }], down: [{ event: 'lost' }], hasAsked: false });
  }

  reachGateway() {
    const { service } = this.home;
    for (const message of this.up.splice(0)) {
      if (message.greets) {
        this.greetedAt = service.now;
        this.tell({ event: 'greeted' });
      } else if (message.opening) {
        service.now - this.greetedAt < LATE_MS ? service.open(this, message.opening) : this.tell({ event: 'lost' });
      } else if (this.session && this.session === service.session) {
        message.closes ? service.close(this.session, false) : this.session.hear(message);
      }
    }
  }

  // The screen shows one frame in a step, so those that were held up take their time.
  reachPage() {
    while (this.viewing && this.down.length) {
      const { viewing } = this;
      const notice = this.down.shift();
      this.heardAt = this.home.service.now;
      if (notice.event === 'greeted') {
        const opening = viewing.opening();
        if (opening) this.up.push({ opening });
        this.hasAsked = Boolean(opening);
      } else if (notice.event === 'lost') {
        viewing.lose();
      } else if (notice.event !== 'frame') {
        viewing.notice(notice);
      } else if (viewing.takesFrames) {
        this.home.frames.push(notice.frame);
      }
    }
    if (this.viewing && this.frame !== this.reported) this.send('');
  }
}

// A page, its viewer, and a television. `fault` is none, frozen, deaf or asleep.
class Home {
  constructor(controller, seed, count) {
    Object.assign(this, { controller, count, random: dice(seed), witness: new Witness(count), story: [] });
    Object.assign(this, { wires: [], questions: [], frames: [], fault: 'none', picture: null, shownAt: -Infinity });
    this.service = new Service(this.pick(1, 2), this.witness);
    this.keepsPass = this.pick(true, true, false); // a video element's viewing ends with its page
    this.title = this.service.title;
    this.key('card', () => this.load({ goal: this.pick(controller.SAVED, controller.START, controller.LIVE) }));
  }

  pick(...choices) {
    return choices[Math.floor(this.random() * choices.length)];
  }

  load(memory) {
    const { service } = this;
    const world = {
      now: () => service.now, date: () => service.now, random: this.random,
      list: (path) => new Promise((resolve, reject) => { this.questions.push({ path, resolve, reject }); }),
      connect: (viewing) => this.wires[this.wires.push(new Wire(this, viewing)) - 1],
    };
    const ignored = ['showNotice', 'showBar', 'showLive', 'showStoredBookmarks', 'showProblem'];
    this.viewing = new this.controller.Viewing(world, {
      ...Object.fromEntries(ignored.map((name) => [name, () => {}])),
      dropFrames: () => { this.frames = []; },
      showState: (state, label) => {
        if (label.startsWith('Paused:') && label !== this.label) this.count('the page gave way');
        Object.assign(this, { state, label });
      },
    }, this.title, memory);
    this.viewing.start();
  }

  key(name, press) {
    this.note(name);
    this.witness.keyAt = this.service.now;
    press();
  }

  note(event) {
    this.story.push(`${this.service.now / 1000} ${event} (${this.state})`);
  }

  // With no pass, a reload of a moving picture can only be a new opening.
  reload() {
    const { witness, viewing } = this;
    const memory = JSON.parse(JSON.stringify({ ...viewing.memory, ...!this.keepsPass && { pass: null } }));
    this.beThere('reload');
    if (!memory.pass && this.isMeantToMove) witness.keyAt = Math.max(witness.keyAt, this.shownAt);
    viewing.link?.close(this.keepsPass ? '' : 'quit');
    Object.assign(this, { questions: [], frames: [] });
    this.load(memory);
  }

  get isMeantToMove() {
    return this.state !== 'paused' && this.state !== 'closed';
  }

  beThere(event) {
    this.note(event);
    if (this.isMeantToMove) this.witness.thereAt = this.service.now;
  }

  jump(frame) {
    this.witness.furthest = Math.max(this.witness.furthest, frame);
    this.key(`jump ${frame}`, () => this.viewing.jump(frame));
  }

  act() {
    const { viewing, witness } = this;
    const toggle = () => this.key('toggle', () => viewing.toggle());
    const jump = () => this.jump(Math.floor(this.random() * 3000));
    const bookmark = () => {
      this.beThere('bookmark');
      viewing.edit('bookmark');
    };
    const skip = () => {
      witness.skipped += 10 * FPS;
      this.key('skip', () => viewing.skip(this.pick(10, -10)));
    };
    this.pick(toggle, toggle, toggle, jump, skip, bookmark, bookmark, () => this.reload(), () => this.reload(),
      () => [jump, toggle].forEach((press) => press()),
      () => this.key('scan', () => viewing.scan(this.pick(1, -1))),
      () => this.key('live', () => viewing.jump(this.controller.LIVE)))();
  }

  setFault(fault) {
    this.note(fault);
    if (fault !== 'cut') {
      this.fault = fault;
      return;
    }
    for (const wire of this.wires) wire.cut();
    for (const { reject } of this.questions.splice(0)) reject(new Error('The gateway does not answer.'));
  }

  switchTelevision() {
    const { service } = this;
    this.note(service.television ? 'television off' : 'television on');
    if (service.television) service.stopTelevision();
    else service.startTelevision(this.pick('same', 'same', 'other'), this.pick(null, 4000));
  }

  // Single events seldom line up like this, which is how most faults were found in use.
  async giveUpAndComeBack() {
    this.setFault(this.pick('frozen', 'frozen', 'deaf'));
    this.act();
    await this.run(8);
    for (const seconds of [1, 3]) {
      this.switchTelevision();
      await this.run(seconds);
    }
    this.setFault('none');
    await this.run(1);
    this.act();
  }

  async happen() {
    const roll = this.random();
    if (roll < 0.05) {
      await this.giveUpAndComeBack();
    } else if (roll < 0.45) {
      if (this.fault !== 'asleep') this.act();
    } else if (roll < 0.75) {
      this.setFault(this.fault === 'none' ? this.pick('frozen', 'frozen', 'deaf', 'asleep', 'cut')
        : this.pick('none', 'none', 'cut'));
    } else if (roll < 0.98) {
      this.switchTelevision();
    } else {
      this.note('the programme ends');
      this.service.isOnAir = false;
    }
    await this.run(this.pick(0, 0.1, 0.3, 1, 3, 8, 8, 12, 20));
  }

  async run(seconds) {
    const { service, fault, witness } = this;
    for (let step = 0; step < seconds * FPS; step++) {
      service.step(fault !== 'frozen');
      if (fault !== 'frozen') for (const wire of this.wires) wire.reachGateway();
      this.wires = this.wires.filter((wire) => wire.viewing || wire.up.length);
      if (fault === 'asleep') continue;
      if (fault !== 'deaf') for (const wire of [...this.wires]) wire.reachPage();
      if (fault === 'none') for (const { path, resolve } of this.questions.splice(0)) resolve(service.list(path));
      if (this.viewing.stage === 'asking') await new Promise(setImmediate);
      if (this.frames.length) {
        Object.assign(this, { picture: this.frames.shift(), shownAt: service.now });
        this.viewing.shown(this.picture);
      }
      witness.furthest = Math.max(witness.furthest, service.session?.frame ?? 0, this.picture);
      this.viewing.tick();
    }
  }

  // A page that never did anything would keep every other promise.
  async expectItToObey() {
    this.setFault('none');
    if (this.service.television) this.switchTelevision();
    await this.run(20);
    this.jump(1234);
    await this.run(5);
    if (this.state !== 'playing' || this.picture < 1234 || this.picture > 1234 + 5 * FPS) {
      throw new Broken('a seek was not obeyed');
    }
    this.key('toggle', () => this.viewing.toggle());
    const { picture } = this;
    await this.run(5);
    if (this.picture !== picture || this.service.place.frame !== picture) throw new Broken('a pause was not saved');
  }
}

async function main([first, seeds, text, replacement]) {
  const controller = await loadController(text, replacement);
  const happened = {};
  const count = (what) => { happened[what] = (happened[what] ?? 0) + 1; };
  for (let seed = Number(first); seed < Number(first) + Number(seeds); seed++) {
    const home = new Home(controller, seed, count);
    try {
      for (let event = 0; event < EVENTS; event++) await home.happen();
      await home.expectItToObey();
    } catch (error) {
      if (!(error instanceof Broken)) throw error;
      const { screens, now } = home.service;
      return { happened, broken: error.message, seed, screens, at: now / 1000, story: home.story.slice(-14) };
    }
  }
  return { happened, broken: null };
}

main(process.argv.slice(2)).then((result) => console.log(JSON.stringify(result, null, 1)));
