// The list of films, and the way into the player.

import { byId, clock, credential, fetchJson, html, remember, showProblem, signInBy } from './page.js';
import { PlainPlayer } from './plain.js';
import { Player } from './player.js';
import { ignoreStrayRepeats } from './presses.js';
import { ProtectedPlayer } from './protected.js';

const CLOSING_PATIENCE_MS = 1000;
const RETRY_MS = 3000;
const HAS_DECODERS = 'VideoDecoder' in window && 'AudioDecoder' in window;

let player = null;
let closing = null; // of the last film, whose place the list must have

const sleep = (ms) => new Promise((resolve) => { setTimeout(resolve, ms); });

// The film is in the tab's history, so Back, Forward and a reload all come to the right page.
// Only a reload goes on with the same viewing, and so has its `pass`.
function showPage(pass) {
  const entry = { ...history.state, pass };
  const { title } = entry;
  if (player) closing = player.close();
  if (!title && document.fullscreenElement) document.exitFullscreen();
  byId('catalog').hidden = Boolean(title);
  byId('player').hidden = !title;
  document.title = title ? `${title.name} – kvod` : 'kvod';
  byId('name').textContent = title ? title.name : '';
  const ClearPlayer = HAS_DECODERS ? Player : PlainPlayer;
  const ItsPlayer = title?.protected ? ProtectedPlayer : ClearPlayer;
  byId('player').classList.toggle('plain', ItsPlayer !== Player);
  if (title) remember({ frame: null, pass });
  showProblem('');
  player = title ? new ItsPlayer(credential('token'), entry) : null;
  if (!title) browse();
}

function watch(title, frame) {
  history.pushState({ title, frame }, '');
  showPage();
}

// A list or a history entry may be hours old. This is the film as the gateway has it now, if it does.
async function refresh({ name, film }) {
  for (let skip = 0; ;) {
    const { titles, total } = await fetchJson('/api/titles', { q: name, skip }, credential('token'));
    const found = titles.find((title) => title.film === film);
    skip += titles.length;
    if (found || skip >= total || !titles.length) return found;
  }
}

async function watchLive(listed) {
  const title = await refresh(listed) ?? { ...listed, recording: false };
  if (player) return;
  watch(title, title.recording ? title.frames - 1 : null);
  if (!title.recording) showProblem('The programme is over, so it plays from where you left off.');
}

// The film's protection decides which player can show it. A programme at rest has no box to tell its new length.
async function followCatalog(entry) {
  const reloaded = player;
  const title = await refresh(entry.title).catch(() => null); // the player says what is wrong
  if (player !== reloaded || !title) return;
  if (title.protected !== entry.title.protected) {
    history.replaceState({ title, frame: null, rest: entry.rest && { state: 'paused', frame: null } }, '');
    showPage();
  } else if (history.state.rest && title.id === entry.title.id && title.frames !== entry.title.frames) {
    remember({ title });
    showPage(history.state.pass);
  }
}

// A title with no picture of its own gets a color.
function poster({ name, poster: checksum, summary }) {
  const frame = html('div', { class: 'poster', title: summary });
  frame.style.setProperty('--hue', [...name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 360, 0));
  if (!checksum) return frame;
  const src = `/poster?title=${encodeURIComponent(name)}&checksum=${checksum}`;
  const image = frame.appendChild(html('img', { loading: 'lazy', alt: '', src }));
  let wait = RETRY_MS; // it grows, since an image does not say whether it is gone for good
  image.onerror = () => sleep(wait *= 2).then(() => image.isConnected && image.setAttribute('src', src));
  return frame;
}

function facts({ series, season, episode, rating, position_s: position, length_s: length }) {
  const time = position ? `${clock(position)} of ${clock(length)}` : clock(length);
  return [series, season && `Season ${season}`, episode && `Episode ${episode}`, rating, time]
    .filter(Boolean).join(' · ');
}

function card(title) {
  const start = html('button', { class: 'start' }, 'From start');
  const resume = html('button', { class: 'resume primary', title: 'From where you left off' }, 'Play');
  start.onclick = () => watch(title, 0);
  const live = html('button', { class: 'live' }, 'Live');
  live.onclick = () => watchLive(title).catch((error) => showProblem(error.message));
  resume.onclick = () => watch(title, null);
  const picture = poster(title);
  picture.onclick = resume.onclick;
  return html('li', { class: 'card' }, picture, html('h2', {}, title.name), html('span', {}, facts(title)),
    html('div', { class: 'buttons' }, start, resume, ...(title.recording ? [live] : [])));
}

// Returns a function that loads one part of the page, and tries again until the answer is the part or
// the token is refused. A later call, or a film, ends the tries of an earlier one.
function loader(load, show, showFailure) {
  let newest = 0;
  return async (...query) => {
    const call = ++newest;
    const isWanted = () => call === newest && !player;
    while (isWanted()) {
      try {
        const answer = await load(...query);
        if (isWanted()) show(answer, ...query);
        return;
      } catch (error) {
        if (isWanted()) showFailure(error);
        if (error.unauthorized) return;
      }
      await sleep(RETRY_MS * (0.5 + Math.random())); // or a gateway's pages would all come at once
    }
  };
}

const search = loader(
  (skip) => fetchJson('/api/titles', { q: byId('search').value, skip }, credential('token')),
  ({ titles, total }, skip) => {
    if (skip === 0) byId('films').replaceChildren();
    byId('films').append(...titles.map(card));
    byId('total').textContent = total || 'none found';
    byId('more').hidden = byId('films').children.length >= total;
    byId('sign-in').hidden = true;
    showProblem('');
  },
  (error) => {
    if (error.refused) for (const id of ['films', 'total']) byId(id).replaceChildren();
    byId('sign-in').hidden = !error.unauthorized;
    showProblem(error.message);
  });

function showUnfinished(titles, failed = false) {
  byId('unfinished').replaceChildren(...titles.map(card));
  byId('unread').hidden = !failed;
  byId('begun').hidden = titles.length === 0 && !failed;
}

const listUnfinished = loader(
  async () => {
    await Promise.race([closing, sleep(CLOSING_PATIENCE_MS)]);
    return fetchJson('/api/unfinished', {}, credential('token'));
  },
  ({ titles }) => showUnfinished(titles),
  (error) => showUnfinished([], !error.refused)); // the search says why it was refused

function browse() {
  search(0);
  listUnfinished();
}

ignoreStrayRepeats();
byId('search').oninput = () => search(0);
byId('more').onclick = () => search(byId('films').children.length);
// A link to the page's own address would reload it, with the film still in its history entry.
for (const way of document.querySelectorAll('#back, a[href="/"]')) {
  way.onclick = (event) => {
    if (!player || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    history.back();
  };
}
signInBy(byId('sign-in'), 'token', browse);
window.onpopstate = () => showPage();
showPage(history.state?.pass);
if (player) followCatalog(history.state);
