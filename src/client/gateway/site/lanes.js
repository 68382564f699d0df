// One title as a picture. Film runs from left to right. A stream is an arrowhead that trails what
// the synch buffers hold of it. A viewer is a dot that leaves for the top lane on a control, and
// drops in behind a stream on merging.

import { byId, clock, svg } from './page.js';

const LEFT = 70;
const RIGHT_MARGIN = 20;
const TICK_SPACING = 110;
const MOST_TICKS = 6;
const SPLIT_LANE_Y = 16;
const LANE_YS = [60, 88, 116, 144, 172];
const UNFED_LANE_Y = 204;
const AXIS_Y = 234;
const MAX_DOTS = 1500;

const dots = new Map();
const laneY = new Map();
const laneKey = ({ server, stream }) => `${server}/${stream}`;
const dotKey = ({ subscriber, screen }) => `${subscriber}/${screen}`;

function kindOf(session) {
  if (session.mode !== 'play') return session.mode;
  return session.merging || session.waiting ? 'merging' : 'riding';
}

function gather(answers) {
  const views = answers.filter((view) => !view.trouble);
  const all = (part) => views.flatMap((view) => view[part] || []);
  // A box that is moving has a session on two nodes. The one that serves it comes last, and is kept.
  const byBox = all('sessions').sort((a, b) => b.on_trial - a.on_trial).map((session) => [dotKey(session), session]);
  const sessions = [...new Map(byBox).values()];
  const ridden = new Set(sessions.map(laneKey));
  const streams = views
    .flatMap((view) => (view.streams || [])
      .map((stream) => ({ ...stream, server: view.node.split(':')[1] })))
    .filter((stream) => ridden.has(laneKey(stream)));
  return { length: views.length ? views[0].length_s : 0, streams, rings: all('rings'), sessions };
}

// A stream keeps its lane for life. A new one takes the lane with the most room around it.
function assignLanes(streams) {
  const live = new Set(streams.map(laneKey));
  for (const key of laneY.keys()) if (!live.has(key)) laneY.delete(key);
  for (const stream of streams.filter((each) => !laneY.has(laneKey(each)))) {
    const room = LANE_YS.map((y) => Math.min(...streams
      .filter((other) => laneY.get(laneKey(other)) === y)
      .map((other) => Math.abs(other.position - stream.position))));
    laneY.set(laneKey(stream), LANE_YS[room.indexOf(Math.max(...room))]);
  }
}

function drawBackdrop({ length, streams, rings }, x, right) {
  const parts = [
    svg('text', { y: SPLIT_LANE_Y + 4 }, 'split off'), svg('text', { y: LANE_YS[0] + 4 }, 'streams'),
    svg('text', { y: UNFED_LANE_Y + 4 }, 'no stream'),
    ...[SPLIT_LANE_Y, ...LANE_YS, UNFED_LANE_Y].map((y) => svg('line', { x1: LEFT, x2: right, y1: y, y2: y }))];
  const ticks = Math.min(MOST_TICKS, Math.ceil((right - LEFT) / TICK_SPACING));
  for (let tick = 0; length && tick <= ticks; tick++) {
    const at = length * tick / ticks;
    parts.push(svg('text', { x: x(at), y: AXIS_Y, 'text-anchor': 'middle' }, clock(at)));
  }
  for (const ring of rings.filter((held) => laneY.has(laneKey(held)))) {
    parts.push(svg('rect', {
      class: 'ring', x: x(ring.from), width: Math.max(0, x(ring.until) - x(ring.from)),
      y: laneY.get(laneKey(ring)) - 8, height: 16, rx: 3,
    }));
  }
  for (const stream of streams) {
    const outline = `M${x(stream.position)} ${laneY.get(laneKey(stream)) - 8}l11 8l-11 8z`;
    parts.push(svg('path', { class: 'head', d: outline },
      svg('title', {}, `stream ${stream.stream} of server:${stream.server}`)));
  }
  byId('backdrop').replaceChildren(...parts);
}

function moveDots(sessions, x) {
  const stride = Math.ceil(sessions.length / MAX_DOTS);
  const gone = new Set(dots.keys());
  for (const session of sessions.filter(({ subscriber }) => BigInt(subscriber) % BigInt(stride) === 0n)) {
    const key = dotKey(session);
    if (!gone.delete(key) && !dots.has(key)) {
      const dot = svg('circle', { r: 4 }, svg('title', {}, `subscriber ${session.subscriber}`));
      dots.set(key, byId('viewers').appendChild(dot));
    }
    const kind = kindOf(session);
    const y = kind === 'riding' ? laneY.get(laneKey(session)) || UNFED_LANE_Y : SPLIT_LANE_Y;
    dots.get(key).setAttribute('class', kind);
    dots.get(key).style.transform = `translate(${x(session.position)}px, ${y}px)`;
  }
  for (const key of gone) {
    dots.get(key).remove();
    dots.delete(key);
  }
  return stride;
}

export function drawLanes(name, views, answered) {
  const view = gather(views);
  // It is drawn in the screen's own pixels, so that its words are as large on a phone.
  const right = byId('lanes').clientWidth - RIGHT_MARGIN;
  const x = (position) => LEFT + (right - LEFT) * Math.min(1, position / (view.length || 1));
  assignLanes(view.streams);
  drawBackdrop(view, x, right);
  const stride = moveDots(view.sessions, x);
  const split = view.sessions.filter((session) => kindOf(session) !== 'riding').length;
  let caption = `${name}: ${view.sessions.length} watching, ${split} split off. `
    + `Server streams reserved: ${view.streams.length}.`;
  if (stride > 1) caption += ` One viewer in ${stride} is drawn.`;
  if (!view.length) caption = name ? `There is no title "${name}".` : 'Nobody is watching.';
  if (!view.length && name && !answered) caption = `No node answers, so nothing is known of "${name}".`;
  byId('caption').textContent = caption;
}
