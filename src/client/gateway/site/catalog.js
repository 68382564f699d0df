// The list of films, and the way into the player.

import { byId, clock, credential, fetchJson, html, showProblem } from './page.js';
import { Player } from './player.js';

const MOST_UNFINISHED = 4;

let player = null;
let newestSearch = 0;

// The film is in the tab's history, so Back, Forward and a reload all come to the right page.
function showPage() {
  const { title, frame } = history.state || {};
  if (player) player.close();
  byId('catalog').hidden = Boolean(title);
  byId('player').hidden = !title;
  document.title = title ? `${title.name} – kvod` : 'kvod';
  player = title ? new Player(credential('token'), title, frame) : null;
  if (title) history.replaceState({ title, frame: null }, '');
  else browse();
}

function watch(title, frame) {
  if (!('VideoDecoder' in window)) {
    showProblem('This player needs HTTPS and a browser with WebCodecs.');
    return;
  }
  showProblem('');
  history.pushState({ title, frame }, '');
  showPage();
}

function card(title) {
  const poster = html('h2', {}, title.name);
  const hue = [...title.name].reduce((sum, letter) => (sum * 31 + letter.codePointAt(0)) % 360, 0);
  poster.style.setProperty('--hue', hue);
  const start = html('button', { class: 'start' }, 'From start');
  const resume = html('button', { class: 'resume primary', title: 'From where you left off' }, 'Play');
  start.onclick = () => watch(title, 0);
  resume.onclick = () => watch(title, null);
  return html('li', { class: 'card' }, poster,
    html('div', { class: 'heading' }, html('span', {}, clock(title.position_s || title.length_s)), start, resume));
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
    byId('sign-in').hidden = !error.unauthorized;
    showProblem(error.message);
  }
}

// The catalog works without this list, and has its own way to say what is wrong.
async function showUnfinished() {
  const { titles } = await fetchJson('/api/unfinished', {}, credential('token')).catch(() => ({ titles: [] }));
  byId('unfinished').replaceChildren(...titles.slice(0, MOST_UNFINISHED).map(card));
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
window.onpopstate = showPage;
showPage();
