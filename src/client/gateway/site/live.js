// A programme that is still being recorded: how far behind it the viewer is, and the way back.

import { clock } from './page.js';

const AT_THE_EDGE_S = 2; // a start, and the page's own cushion

export class LiveButton {
  constructor(button, onPress) {
    Object.assign(this, { button, told: null });
    button.hidden = true;
    button.onclick = () => button.hidden || onPress();
  }

  // The edge moves on at normal speed from now.
  follow(edge) {
    this.told = { edge, at: performance.now() };
  }

  showAt(frame, { frames, length_s: length }) {
    if (!this.told) return;
    const edge = this.told.edge + (performance.now() - this.told.at) / 1000 * frames / length;
    this.button.hidden = edge >= frames;
    if (this.button.hidden) return;
    const behind = (edge - frame) * length / frames;
    const label = behind < AT_THE_EDGE_S ? 'Live' : `Live: ${clock(behind)} behind`;
    this.button.disabled = behind < AT_THE_EDGE_S;
    if (this.button.textContent !== label) this.button.textContent = label;
  }
}
