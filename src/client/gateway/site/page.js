// What both pages use.

const PATIENCE_MS = 30000;

export const sleep = (ms) => new Promise((resolve) => { setTimeout(resolve, ms); });

export const byId = (id) => document.getElementById(id);

function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) node.setAttribute(name, value);
  node.append(...children);
  return node;
}

export const html = (tag, attributes, ...children) =>
  fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

export function clock(seconds) {
  const whole = Math.floor(seconds);
  const pad = (number) => String(number).padStart(2, '0');
  return `${Math.floor(whole / 3600)}:${pad(Math.floor(whole / 60) % 60)}:${pad(whole % 60)}`;
}

export function showProblem(text) {
  byId('problem').hidden = !text;
  byId('problem').textContent = text;
}

// A link carries its credential after the "#", which is never sent to a server. It is then kept
// for this tab, and taken out of the address bar so that it is not passed on by accident.
export function credential(name) {
  const given = new URLSearchParams(location.hash.slice(1)).get(name);
  if (given) {
    sessionStorage.setItem(name, given);
    history.replaceState(null, '', location.pathname);
  }
  // Mail and chat programs add quotes and invisible marks, which no header may hold.
  return (sessionStorage.getItem(name) || '').replace(/[^!-~]/g, '');
}

// The form's one field takes the credential, or a whole link that has it.
export function signInBy(form, name, then) {
  form.onsubmit = (event) => {
    event.preventDefault();
    sessionStorage.setItem(name, form.querySelector('input').value.trim().split(`${name}=`).at(-1));
    form.reset();
    then();
  };
}

// Notes in the tab's history how the film stands, which is how a reload or Forward finds it.
export function remember(changes) {
  const entry = { ...history.state, ...changes };
  if (JSON.stringify(entry) !== JSON.stringify(history.state)) history.replaceState(entry, '');
}

// JavaScript would round a whole number of over 53 bits, such as a subscriber's, so that comes as a string.
export function parseJson(text) {
  const isRounded = (token) => /^-?\d+$/.test(token) && !Number.isSafeInteger(Number(token));
  const stringOrNumber = /"(?:[^"\\]|\\.)*"|[-\d][-+.\deE]*/g;
  return JSON.parse(text.replace(stringOrNumber, (token) => (isRounded(token) ? `"${token}"` : token)));
}

// Paths are relative, since a proxy may serve the gateway under a prefix.
export async function fetchJson(path, query, secret, method = 'GET') {
  const response = await fetch(`${path}?${new URLSearchParams(query)}`, {
    method,
    headers: { Authorization: `Bearer ${secret}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(() => {
    throw new Error('The gateway does not answer.');
  });
  if (!response.ok) {
    const unauthorized = response.status === 401;
    throw Object.assign(new Error(await response.text()),
      { answered: true, unauthorized, refused: unauthorized || response.status === 403 });
  }
  return parseJson(await response.text());
}
