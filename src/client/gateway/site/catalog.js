// The list of films, and the way into the player.

import { byId, clock, credential, fetchJson, html, showProblem } from './page.js';
import { PlainPlayer } from './plain.js';
import { Player } from './player.js';

const CLOSING_PATIENCE_MS = 1000;
const HAS_DECODERS = 'VideoDecoder' in window && 'AudioDecoder' in window;

let player = null;
let closing = null; // of the last film, whose place the list must have
let newestSearch = 0;

// The film is in the tab's history, so Back, Forward and a reload all come to the right page.
// Only a reload goes on with the same viewing, and so has its `pass`.
function showPage(pass) {
  const { title, frame } = history.state || {};
  if (player) closing = player.close();
  byId('catalog').hidden = Boolean(title);
  byId('player').hidden = !title;
  document.title = title ? `${title.name} – kvod` : 'kvod';
  byId('name').textContent = title ? title.name : '';
  byId('player').classList.toggle('plain', !HAS_DECODERS);
  player = title ? new (HAS_DECODERS ? Player : PlainPlayer)(credential('token'), title, frame, pass) : null;
  if (title) history.replaceState({ title, frame: null, pass }, '');
  else browse();
}

function watch(title, frame) {
  showProblem('');
  history.pushState({ title, frame }, '');
  showPage();
}

// A title with no picture of its own gets a color.
function poster({ name, poster: checksum, summary }) {
  const frame = html('div', { class: 'poster', title: summary });
  frame.style.setProperty('--hue', [...name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 360, 0));
  if (!checksum) return frame;
  const src = `/poster?title=${encodeURIComponent(name)}&checksum=${checksum}`;
  frame.append(html('img', { loading: 'lazy', alt: '', src }));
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
  resume.onclick = () => watch(title, null);
  const picture = poster(title);
  picture.onclick = resume.onclick;
  return html('li', { class: 'card' }, picture, html('h2', {}, title.name), html('span', {}, facts(title)),
    html('div', { class: 'buttons' }, start, resume));
}

async function search(skip) {
  const thisSearch = ++newestSearch;
  const films = byId('films');
  try {
    const found = await fetchJson('/api/titles', { q: byId('search').value, skip }, credential('token'));
    if (thisSearch !== newestSearch) return;
    if (skip === 0) films.replaceChildren();
    films.append(...found.titles.map(card));
    byId('total').textContent = found.total || 'none found';
    byId('more').hidden = films.children.length >= found.total;
    byId('sign-in').hidden = true;
    showProblem('');
  } catch (error) {
    if (error.refused) films.replaceChildren();
    byId('sign-in').hidden = !error.unauthorized;
    showProblem(error.message);
  }
}

// The catalog works without this list, and has its own way to say what is wrong.
async function showUnfinished() {
  await Promise.race([closing, new Promise((resolve) => { setTimeout(resolve, CLOSING_PATIENCE_MS); })]);
  const { titles } = await fetchJson('/api/unfinished', {}, credential('token')).catch(() => ({ titles: [] }));
  byId('unfinished').replaceChildren(...titles.map(card));
  byId('begun').hidden = titles.length === 0;
}

function browse() {
  search(0);
  showUnfinished();
}

byId('search').oninput = () => search(0);
byId('more').onclick = () => search(byId('films').children.length);
byId('back').onclick = () => history.back();
byId('sign-in').onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem('token', byId('token').value.trim().replace(/^.*token=/, ''));
  browse();
};
window.onpopstate = () => showPage();
showPage(history.state?.pass);
