// Tells a kvod gateway where an HLS player's picture is, what its viewer presses, and when they
// leave. HLS itself has no way to say any of that. Any page may load this file, and then calls
//
//   reportToKvod(video, hls);
//
// before the film starts. The result has `filmTime()`, the picture's place in seconds, and `leave()`.
// For any other player, of HLS or DASH, `hls` is null and `playlist` is any URL in the viewing's folder.
// The gateway's own page also uses `onAnswer`, `press` and `stop`.
window.reportToKvod = (video, hls, playlist = null, onAnswer = () => {}) => {
  const REPORT_EVERY_MS = 1000;
  const LEAST_SEEK_S = 0.5; // a player makes smaller ones by itself
  const KEY_LASTS_MS = 10000; // by then the viewer may have gone to another screen
  const PROMPT_ANSWER_MS = 1000;
  const listening = new AbortController();
  const on = (target, name, act) => target.addEventListener(name, act, { signal: listening.signal });
  let pressed = null;
  let dateAhead = null; // the service's date, less this machine's
  let stalls = 0;
  let stallsHeard = 0;
  let clock = null; // the video's, when it last played
  let decodingDelay = 0;
  let stalled = false;
  let reporting = false;

  // A player's clock starts at 0 in a trimmed playlist, whose folder says how much was cut off.
  const cutOff = () => (String(playlist).match(/~\d*~(\d+)\/[^/]*$/)?.[1] ?? 0) / 1000;
  const inFilm = (time) => cutOff() + Math.max(0, time - decodingDelay);
  const filmTime = () => inFilm(video.currentTime);
  const freshKey = () => pressed && Date.now() < pressed.at + KEY_LASTS_MS && pressed.key;

  // What no session heard, as just after the gateway's restart, is told again in the next report.
  async function send(name) {
    if (!playlist) return;
    const told = { pressed, stalls };
    const query = new URLSearchParams({ date: 1 });
    // A video that is being taken down has forgotten its time.
    const time = video.played.length ? video.currentTime : clock;
    if (time !== null) query.set('at', inFilm(time).toFixed(3));
    if (stalled || stalls > stallsHeard) query.set('stalls', stalls - stallsHeard);
    if (freshKey()) {
      query.set('key', freshKey());
      // This report may be held up on its way, and the key must not then pass for a later one.
      if (dateAhead !== null) query.set('pressed', Math.round((pressed.at + dateAhead) / 1000));
    }
    const sentAt = Date.now();
    const answer = await fetch(new URL(`${name}?${query}`, playlist), { keepalive: true })
      .then((response) => response.text()).catch(() => '');
    const [word, date] = answer.trim().split('\n');
    if (date && Date.now() < sentAt + PROMPT_ANSWER_MS) learnDate(date);
    if (word === 'ok') heard(told);
    if (!listening.signal.aborted) onAnswer(word === 'ok');
  }

  function learnDate(seconds) {
    dateAhead = 1000 * seconds - Date.now();
  }

  function heard(told) {
    stallsHeard = told.stalls;
    if (pressed === told.pressed) pressed = null;
  }

  // One at a time, which is how the gateway dates a report that was held up on its way.
  function report() {
    if (reporting || !playlist) return;
    reporting = true;
    send('place').then(() => { reporting = false; });
  }

  function endViewing() {
    const sent = send('leave');
    playlist = clock = null;
    return sent;
  }

  const reporter = setInterval(report, REPORT_EVERY_MS);
  function stop() {
    playlist = null;
    clearInterval(reporter);
    listening.abort();
  }

  function leave() {
    const sent = endViewing();
    stop();
    return sent;
  }

  function press(key) {
    pressed = { key: freshKey() === 'seek' ? 'seek' : key, at: Date.now() };
    report();
  }

  const heed = (key) => clock !== null && !video.ended && press(key);
  on(video, 'play', () => heed('play'));
  on(video, 'pause', () => heed('pause'));
  on(video, 'seeking', () => Math.abs(video.currentTime - clock) >= LEAST_SEEK_S && heed('seek'));
  on(video, 'timeupdate', () => {
    if (video.played.length && !video.seeking) clock = video.currentTime;
  });
  on(video, 'waiting', () => {
    if (stalled || clock === null || video.seeking) return;
    stalled = true;
    stalls += 1;
  });
  on(video, 'canplay', () => { stalled = false; });
  // A page that the browser keeps for its Back button may play on.
  on(window, 'pagehide', ({ persisted }) => persisted ? send('place') : leave());

  if (hls) {
    const { Events } = hls.constructor;
    // After a stall hls.js would skip this much, in case the film has a hole. kvod's have none.
    hls.config.nudgeOffset = 0;
    hls.on(Events.MANIFEST_LOADING, endViewing);
    hls.on(Events.DESTROYING, leave);
    // hls.js counts time from the first picture's decoding, which B-frames put before its showing.
    hls.on(Events.FRAG_BUFFERED, (_, { frag }) => {
      const pictures = frag.elementaryStreams.video;
      if (pictures) decodingDelay = pictures.startPTS - pictures.startDTS;
      playlist = frag.url;
    });
  }
  return { filmTime, leave, press, stop };
};

// DASH cannot tell a player where to begin. So a page fetches the manifest itself, and gives its
// player this result's `url`, which stays in the same viewing, and its `start` in seconds.
window.readKvodManifest = (text, fetchedFrom) => {
  const manifest = new DOMParser().parseFromString(text, 'application/xml').documentElement;
  const valueOf = (selector) => manifest.querySelector(selector).getAttribute('value');
  const grows = manifest.getAttribute('type') === 'dynamic';
  return {
    manifest,
    url: new URL(manifest.querySelector('Location').textContent, fetchedFrom).href,
    start: Number(valueOf('[schemeIdUri="urn:kvod:start"]')),
    grows,
    length: grows
      ? (Date.parse(valueOf('UTCTiming')) - Date.parse(manifest.getAttribute('availabilityStartTime'))) / 1000
      : Number(manifest.getAttribute('mediaPresentationDuration').slice(2, -1)),
  };
};
