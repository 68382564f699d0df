// Catch-up TV: the programmes of one channel on one day, by the viewer's own clock.

import { byId, html } from './page.js';

const secondsOf = (date) => date.getTime() / 1000;

function midnight(seconds, daysLater = 0) {
  const date = new Date(1000 * seconds);
  return new Date(date.getFullYear(), date.getMonth(), date.getDate() + daysLater);
}

// What was chosen stays, if it is still there.
function offer(select, options) {
  const chosen = select.value;
  select.replaceChildren(...options.map(([value, name]) => html('option', { value }, name)));
  select.selectedIndex = Math.max(0, options.findIndex(([value]) => String(value) === chosen));
}

function daysOf({ first, last }) {
  const days = [];
  for (let day = midnight(last); day >= midnight(first); day = midnight(secondsOf(day), -1)) {
    days.push([secondsOf(day), day.toLocaleDateString([], { weekday: 'long', day: 'numeric', month: 'long' })]);
  }
  return days;
}

// `ask` takes a query of api/guide.
export async function readGuide(ask) {
  const { channels } = await ask({});
  offer(byId('channel'), channels.map(({ name }) => [name, name]));
  const channel = channels.find(({ name }) => name === byId('channel').value);
  if (!channel) return null;
  offer(byId('day'), daysOf(channel));
  const from = Number(byId('day').value);
  const { titles } = await ask({ channel: channel.name, from, until: secondsOf(midnight(from, 1)) });
  return titles;
}
