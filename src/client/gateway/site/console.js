// The operator's view, drawn again from the nodes' own status every second.

import { drawLanes } from './lanes.js';
import { byId, credential, fetchJson, html, showProblem, signInBy, svg } from './page.js';

const REFRESH_MS = 1000;
const TREND_POINTS = 180;
const RATE_WINDOW_S = 10;
const STALE_AFTER_S = 4;
const RESTART_SHOWN_S = 600;
const LEAD_TO_TAKE_OVER = 1.1; // or two titles that are level would take turns in the picture

const trend = [];
const pasts = new Map();
const restarts = new Map(); // by node, since this page was opened
let mostWatched = '';
let drawnAt = null;

const sum = (nodes, of) => nodes.reduce((total, node) => total + of(node), 0);
const number = (value) => value.toLocaleString('en', { maximumFractionDigits: value < 10 ? 1 : 0 });
const percent = (part, whole) => `${number(whole ? 100 * part / whole : 0)}%`;
const mending = (node) => node.sent.parity + node.sent.repair;

// Nodes count from their own start, so rates come from each node's own recent past.
function remember(node) {
  const last = (pasts.get(node.node) || []).at(-1);
  if (last && last.incarnation !== node.incarnation) restarts.set(node.node, (restarts.get(node.node) || 0) + 1);
  const past = (pasts.get(node.node) || []).filter((earlier) =>
    earlier.incarnation === node.incarnation && earlier.uptime_s > node.uptime_s - RATE_WINDOW_S);
  pasts.set(node.node, [...past, node]);
}

function rate(nodes, of) {
  return sum(nodes, (node) => {
    const [earlier] = pasts.get(node.node);
    return earlier === node ? 0 : (of(node) - of(earlier)) / (node.uptime_s - earlier.uptime_s);
  });
}

function repairShare(nodes) {
  return percent(rate(nodes, mending), rate(nodes, (node) => node.sent.service + node.sent.interaction));
}

function flashTile(nodes, now) {
  const most = (name) => Math.max(...nodes.map((node) => node.flash[name]));
  const reads = rate(nodes, (node) => node.flash.reads);
  const readMs = reads ? 1000 * rate(nodes, (node) => node.flash.reading_s) / reads : 0;
  return ['Viewers on flash', percent(sum(nodes, (node) => node.flash.viewers), now.viewers),
    `${number(most('titles'))} titles, ${number(readMs)} ms a read, ${number(most('drive_writes'))} drive writes`];
}

function drawTiles(servers, access, now) {
  const total = (name) => number(sum(access, (node) => node.policy[name]));
  const free = sum(servers, (node) => node.load.capacity - node.load.reserved);
  const asks = rate(access, (node) => node.feedback_datagrams);
  const tiles = [
    ['Viewers', number(now.viewers), `${number(sum(access, (node) => node.sessions_refused))} refused so far`],
    ['Server streams', number(now.streams),
      `${number(now.streams ? now.viewers / now.streams : 0)} viewers to a stream`],
    ['Interaction streams', number(now.interaction),
      `${number(free)} free, ${total('waiting_controls')} controls wait`],
    ['Merges', total('merges'), `${total('merges_failed')} opened a stream`],
    ['Synch buffers', percent(sum(access, (node) => node.buffered), sum(access, (node) => node.budget.buffer_s)),
      `${number(sum(access, (node) => node.buffered) / 60)} minutes of film`],
    ['Loss repair to boxes', repairShare(access), `${number(asks)} requests/s; core ${repairShare(servers)}`],
  ];
  const flashed = access.filter((node) => node.flash);
  if (flashed.length) tiles.push(flashTile(flashed, now));
  byId('tiles').replaceChildren(...tiles.map(([name, value, note]) =>
    html('div', { class: 'card' }, html('h2', {}, name), html('strong', {}, value), html('span', {}, note))));
}

function drawTrend() {
  const highest = Math.max(4, ...trend.flatMap(Object.values));
  const step = 10 ** Math.floor(Math.log10(highest / 4));
  const top = 4 * step * Math.ceil(highest / 4 / step);
  const y = (value) => 210 - 200 * value / top;
  const right = byId('trend').clientWidth - 5;
  const x = (index) => 50 + (right - 50) * index / Math.max(30, trend.length - 1);
  const grid = [0, 1, 2, 3, 4].map((quarter) => top * quarter / 4).flatMap((value) => [
    svg('line', { x1: 50, x2: right, y1: y(value), y2: y(value) }),
    svg('text', { x: 42, y: y(value) + 4, 'text-anchor': 'end' }, number(value))]);
  const lines = Object.keys(trend[0]).map((series) => svg('polyline', {
    class: series, points: trend.map((point, index) => `${x(index)},${y(point[series])}`).join(' '),
  }));
  byId('trend').replaceChildren(...grid, ...lines);
}

function restartNote(node) {
  const count = restarts.get(node.node);
  if (!count || !(node.uptime_s < RESTART_SHOWN_S)) return '';
  const times = count > 1 ? ` ${count} times, last` : '';
  return html('span', { class: 'restarted' }, ` restarted${times} ${Math.round(node.uptime_s)} s ago`);
}

function nodeRow(node) {
  const figures = [
    node.role === 'access' ? number(node.sessions) : '',
    node.budget ? `${number(node.streams_sent)} of ${number(node.budget.streams)}` : '',
    node.role === 'access' ? percent(node.buffered, node.budget.buffer_s) : ''];
  const health = node.trouble || (node.leads ? 'healthy, leads' : 'healthy');
  return html('tr', {}, html('td', {}, node.node),
    html('td', { class: node.healthy ? 'well' : 'unwell' }, health, restartNote(node)),
    ...figures.map((figure) => html('td', {}, figure)));
}

function qualityRow(kind, label, sums) {
  const start = sums.start_ms;
  const cells = [label, number(sums.sessions), `${number(sums.streams)} of ${number(sums.budget_streams)}`,
    number(sums.sessions_refused), number(sums.stalls), number(sums.gap_frames),
    start.count ? `${number(start.mean)} ms, 99% within ${number(start.p99)}` : ''];
  return html('tr', { class: kind }, ...cells.map((cell) => html('td', {}, cell)));
}

function hubRows(hub, groups) {
  return [qualityRow('hub', `hub ${hub.name}`, hub),
    ...groups.filter((group) => group.hub === hub.name).map((group) => qualityRow('service-group', group.name, group))];
}

function offerTitles(access) {
  const viewers = new Map();
  for (const title of access.flatMap((node) => node.top_titles)) {
    viewers.set(title.name, (viewers.get(title.name) || 0) + title.viewers);
  }
  const names = [...viewers.keys()].sort((a, b) => viewers.get(b) - viewers.get(a));
  const holdsItsLead = LEAD_TO_TAKE_OVER * viewers.get(mostWatched) >= viewers.get(names[0]);
  if (!holdsItsLead) mostWatched = names[0] || '';
  byId('chosen').placeholder = mostWatched || 'a title';
  if (document.activeElement === byId('chosen')) return;
  byId('popular').replaceChildren(...names.map((name) => html('option', { value: name })));
}

// The catalog's search ignores case and accents. A name that is typed in full comes first.
async function titleMeant(typed) {
  const { titles } = await fetchJson('api/titles', { q: typed }, credential('admin')).catch(() => ({ titles: [] }));
  const names = titles.map(({ name }) => name);
  const isTyped = (name) => name.localeCompare(typed, undefined, { sensitivity: 'base' }) === 0;
  return names.includes(typed) ? typed : names.find(isTyped) ?? names[0] ?? typed;
}

async function refresh() {
  const title = byId('chosen').value ? await titleMeant(byId('chosen').value) : mostWatched;
  const survey = await fetchJson('api/console', { title }, credential('admin'));
  const answering = survey.nodes.filter((node) => node.budget);
  answering.forEach(remember);
  const servers = answering.filter((node) => node.role === 'server');
  const access = answering.filter((node) => node.role === 'access');
  const now = {
    viewers: survey.viewers,
    streams: sum(servers, (node) => node.streams),
    interaction: sum(servers, (node) => node.interaction_streams),
  };
  if (trend.push(now) > TREND_POINTS) trend.shift();

  byId('console').hidden = false;
  drawTiles(servers, access, now);
  drawTrend();
  byId('nodes').replaceChildren(...survey.nodes.map(nodeRow));
  byId('hubs').replaceChildren(...survey.hubs.flatMap((hub) => hubRows(hub, survey.service_groups)));
  drawLanes(title, survey.views, answering.length > 0);
  offerTitles(access);
  drawnAt = performance.now();
}

// A request that hangs reports no error, so the figures' age is watched by the clock.
function markStale() {
  const age = drawnAt === null ? 0 : (performance.now() - drawnAt) / 1000;
  byId('stale').hidden = age < STALE_AFTER_S;
  byId('stale').textContent = `These figures are ${Math.round(age)} s old.`;
}

async function keepRefreshing() {
  const error = await refresh().catch((failure) => failure);
  const isWrong = error?.unauthorized && credential('admin');
  showProblem(isWrong ? "That is not the cluster's admin password." : error?.message ?? '');
  byId('sign-in').hidden = !error?.unauthorized;
  if (!error?.unauthorized) setTimeout(keepRefreshing, REFRESH_MS);
}

signInBy(byId('sign-in'), 'admin', () => {
  byId('sign-in').hidden = true;
  keepRefreshing();
});
keepRefreshing();
setInterval(markStale, REFRESH_MS);
