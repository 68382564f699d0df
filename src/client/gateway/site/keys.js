// The keyboard as a remote control. A control that the viewer has tabbed to keeps the keys that work
// it. One that was clicked gives the focus back, so the keys do the same whatever was clicked last.

import { byId } from './page.js';

const BUTTONS = {
  ' ': 'toggle', ArrowLeft: 'earlier', ArrowRight: 'later', r: 'rewind', f: 'forward', b: 'bookmark', m: 'mute',
  l: 'live',
};

const isArrow = (key) => key.startsWith('Arrow');

function keepsKey(control, key) {
  if (control.matches('select')) return !isArrow(key); // up and down choose
  if (control.matches('#volume')) return isArrow(key);
  return control.matches('button') && key === ' ';
}

export function listenToKeys(signal) {
  let clicked = null;
  const listen = (type, listener) => document.addEventListener(type, listener, { signal });
  listen('pointerdown', ({ target }) => { clicked = target.closest('button, input, select'); });
  listen('click', () => clicked?.matches('select') || clicked?.blur()); // a list would close
  listen('keyup', ({ key }) => key === 'Escape' && clicked?.blur()); // an open list keeps the keydown
  listen('change', () => clicked?.blur());
  listen('keydown', (event) => {
    const { key, target } = event;
    if (key === 'Escape') target.blur();
    clicked = null;
    if (!BUTTONS[key] || event.ctrlKey || event.metaKey || event.altKey || keepsKey(target, key)) return;
    event.preventDefault();
    const button = byId(BUTTONS[key]);
    if ((!event.repeat || isArrow(key)) && !button.matches('.plain .needs-box')) button.click();
  });
}
