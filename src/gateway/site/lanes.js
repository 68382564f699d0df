// One title as a picture. Film runs from left to right, each service stream has a lane, and a
// viewer is a dot that leaves for the top lane on a control and drops into a lane on merging.

import { byId, clock, svg } from './page.js';

const WIDTH = 1240;
const LEFT = 130;
const RIGHT = WIDTH - 30;
const SPLIT_LANE_Y = 18;
const FIRST_LANE_Y = 56;
const LANES_HEIGHT = 230;
const MAX_DOTS = 1500;

const dots = new Map();
const laneKey = ({ server, stream }) => `${server}/${stream}`;

function kindOf(session) {
  if (session.mode !== 'play') return session.mode;
  return session.merging || session.waiting ? 'merging' : 'riding';
}

function gather(nodes) {
  const views = nodes.filter((node) => node.title);
  const all = (part) => views.flatMap((node) => node.title[part] || []);
  const sessions = all('sessions').sort((a, b) => a.subscriber - b.subscriber);
  const ridden = new Set(sessions.map(laneKey));
  const streams = views
    .flatMap((node) => (node.title.streams || [])
      .map((stream) => ({ ...stream, server: node.node.split(':')[1] })))
    .filter((stream) => ridden.has(laneKey(stream)))
    .sort((a, b) => b.position - a.position);
  return { length: views.length ? views[0].title.length_s : 0, streams, rings: all('rings'), sessions };
}

function drawBackdrop({ length, streams, rings }, x, laneY, pitch) {
  const bottom = FIRST_LANE_Y + LANES_HEIGHT;
  const lane = (y, label) => [
    svg('line', { x1: LEFT, x2: RIGHT, y1: y, y2: y }), svg('text', { y: y + 4 }, label)];
  const parts = lane(SPLIT_LANE_Y, 'split off');
  for (let sixth = 0; sixth <= 6; sixth++) {
    const at = length * sixth / 6;
    parts.push(svg('text', { x: x(at), y: bottom + 12, 'text-anchor': 'middle' }, clock(at)));
  }
  for (const stream of streams) {
    const label = pitch >= 12 ? `server:${stream.server} #${stream.stream}` : '';
    parts.push(...lane(laneY.get(laneKey(stream)), label));
  }
  const half = Math.min(7, pitch * 0.4);
  for (const ring of rings.filter((held) => laneY.has(laneKey(held)))) {
    parts.push(svg('rect', {
      class: 'ring', x: x(ring.from), width: Math.max(0, x(ring.until) - x(ring.from)),
      y: laneY.get(laneKey(ring)) - half, height: 2 * half, rx: 3,
    }));
  }
  for (const stream of streams) {
    const start = `${x(stream.position) + 3} ${laneY.get(laneKey(stream)) - half}`;
    parts.push(svg('path', { class: 'head', d: `M${start}l${1.5 * half} ${half}l${-1.5 * half} ${half}z` }));
  }
  byId('lanes').setAttribute('viewBox', `0 0 ${WIDTH} ${bottom + 18}`);
  byId('backdrop').replaceChildren(...parts);
}

function moveDots(sessions, x, laneY) {
  const stride = Math.ceil(sessions.length / MAX_DOTS);
  const gone = new Set(dots.keys());
  for (const session of sessions.filter(({ subscriber }) => subscriber % stride === 0)) {
    if (!gone.delete(session.box) && !dots.has(session.box)) {
      const dot = svg('circle', { r: 4 }, svg('title', {}, `subscriber ${session.subscriber}`));
      dots.set(session.box, byId('viewers').appendChild(dot));
    }
    const kind = kindOf(session);
    const y = (kind === 'riding' && laneY.get(laneKey(session))) || SPLIT_LANE_Y;
    dots.get(session.box).setAttribute('class', kind);
    dots.get(session.box).style.transform = `translate(${x(session.position)}px, ${y}px)`;
  }
  for (const box of gone) {
    dots.get(box).remove();
    dots.delete(box);
  }
  return stride;
}

export function drawLanes(name, nodes) {
  const view = gather(nodes);
  const x = (position) => LEFT + (RIGHT - LEFT) * Math.min(1, position / (view.length || 1));
  const pitch = Math.min(36, LANES_HEIGHT / view.streams.length);
  const laneY = new Map(view.streams.map((stream, n) => [laneKey(stream), FIRST_LANE_Y + n * pitch]));
  drawBackdrop(view, x, laneY, pitch);
  const stride = moveDots(view.sessions, x, laneY);
  const split = view.sessions.filter((session) => kindOf(session) !== 'riding').length;
  let caption = `${name}: ${view.sessions.length} watching on ${view.streams.length} service `
    + `stream${view.streams.length === 1 ? '' : 's'}, ${split} split off.`;
  if (stride > 1) caption += ` One viewer in ${stride} is drawn.`;
  if (!view.length) caption = name ? `There is no title "${name}".` : 'Nobody is watching.';
  byId('caption').textContent = caption;
}
