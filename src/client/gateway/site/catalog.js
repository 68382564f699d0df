// The list of films, and the way into the player.

import { readGuide } from './guide.js';
import { byId, clock, credential, fetchJson, html, showProblem, signInBy, sleep } from './page.js';
import { Player } from './player.js';
import { ignoreStrayRepeats } from './presses.js';
import { LIVE, SAVED, START } from './viewing.js';

const CLOSING_PATIENCE_MS = 1000;
const SAVED_WITHIN_MS = 2000;
const RETRY_MS = 3000;

let player = null;
let closing = null; // of the last film, whose place the list must have
let placesShown = null;
let begun = [];
let nextUp = [];
let episodesShown = null;

// The film is in the tab's history, so Back, Forward and a reload all come to the right page.
// Only a reload goes on with the same viewing, and so keeps its pass.
function showPage(isReload = false) {
  const { title, memory, bookmarks } = history.state ?? {};
  const isFilm = Boolean(memory);
  if (player) closing = player.close();
  if (!isFilm && document.fullscreenElement) document.exitFullscreen();
  byId('catalog').hidden = isFilm;
  byId('player').hidden = !isFilm;
  document.title = 'kvod';
  showProblem('');
  const entry = { title, bookmarks, memory: isReload ? memory : { ...memory, pass: null } };
  player = isFilm ? new Player(credential('token'), entry, goOnTo) : null;
  if (!isFilm) browse();
}

function watch(title, goal) {
  history.pushState({ title, memory: { goal } }, '');
  showPage();
}

// In this film's place, so that Back still leads to the list.
function goOnTo(title) {
  history.replaceState({ title, memory: { goal: SAVED } }, '');
  showPage();
}

// A title with no picture of its own gets a color.
function poster({ name, poster: checksum, summary }) {
  const frame = html('div', { class: 'poster', title: summary });
  frame.style.setProperty('--hue', [...name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 360, 0));
  if (!checksum) return frame;
  const src = `poster?title=${encodeURIComponent(name)}&checksum=${checksum}`;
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
  start.onclick = () => watch(title, START);
  const live = html('button', { class: 'live' }, 'Live');
  live.onclick = () => watch(title, LIVE);
  resume.onclick = () => watch(title, SAVED);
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
  (skip) => {
    const q = byId('search').value;
    return fetchJson('api/titles', q ? { q, skip } : { skip, no_programmes: 1 }, credential('token'));
  },
  ({ titles, total }, skip) => {
    if (skip === 0) byId('films').replaceChildren();
    byId('films').append(...titles.map(card));
    byId('total').textContent = total || (byId('search').value ? 'none found' : '');
    byId('empty').hidden = total > 0 || Boolean(byId('search').value);
    byId('more').hidden = byId('films').children.length >= total;
    byId('sign-in').hidden = true;
    showProblem('');
  },
  (error) => {
    if (error.refused) for (const id of ['films', 'total']) byId(id).replaceChildren();
    byId('empty').hidden = true;
    byId('sign-in').hidden = !error.unauthorized;
    showProblem(error.message);
  });

function removableCard(title) {
  const remove = html('button', { class: 'remove', title: 'Take it off this list' }, 'Remove');
  remove.onclick = () => fetchJson('api/unfinished', { film: title.film }, credential('token'), 'DELETE')
    .then(listPlaces, (error) => showProblem(error.message));
  const item = card(title);
  item.querySelector('.buttons').append(remove);
  return item;
}

// An episode that is begun is in the other list.
function showNextUp() {
  const titles = nextUp.filter(({ film }) => !begun.some((title) => title.film === film));
  const episodes = titles.map(({ id, name }) => [id, name]).join();
  if (episodes !== episodesShown) byId('next-up').replaceChildren(...titles.map(card));
  episodesShown = episodes;
  byId('series').hidden = titles.length === 0;
}

function showUnfinished(titles, failed = false) {
  const places = titles.map(({ id, name, position_s: position }) => [id, name, position]).join();
  if (places !== placesShown) byId('unfinished').replaceChildren(...titles.map(removableCard));
  placesShown = places;
  byId('unread').hidden = !failed;
  byId('begun').hidden = titles.length === 0 && !failed;
  begun = titles;
  showNextUp();
}

async function fetchAfterClosing(path) {
  await Promise.race([closing, sleep(CLOSING_PATIENCE_MS)]);
  return fetchJson(path, {}, credential('token'));
}

const listNextUp = loader(
  () => fetchAfterClosing('api/next-up'),
  ({ titles }) => { nextUp = titles; showNextUp(); },
  () => { nextUp = []; showNextUp(); });

const listUnfinished = loader(
  () => fetchAfterClosing('api/unfinished'),
  ({ titles }) => showUnfinished(titles),
  (error) => showUnfinished([], !error.refused)); // the search says why it was refused

const listProgrammes = loader(
  () => readGuide((query) => fetchJson('api/guide', query, credential('token'))),
  (titles) => {
    byId('guide').hidden = !titles;
    byId('programmes').replaceChildren(...(titles ?? []).map(card));
  },
  (error) => { if (error.refused) byId('guide').hidden = true; });

function listPlaces() {
  listUnfinished();
  listNextUp();
}

function browse() {
  placesShown = null;
  search(0);
  listProgrammes();
  listPlaces();
  // Only the film's own gateway waits for its last save, and behind a balancer another may answer.
  if (closing) sleep(SAVED_WITHIN_MS).then(listPlaces);
}

ignoreStrayRepeats();
byId('search').oninput = () => search(0);
for (const id of ['channel', 'day']) byId(id).onchange = () => listProgrammes();
byId('more').onclick = () => search(byId('films').children.length);
// A link to the page's own address would reload it, with the film still in its history entry.
for (const way of document.querySelectorAll('#back, a[href="./"]')) {
  way.onclick = (event) => {
    if (!player || event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    history.back();
  };
}
signInBy(byId('sign-in'), 'token', browse);
window.onpopstate = () => showPage();
showPage(true);
