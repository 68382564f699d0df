// One gesture is one press. The second half of a double click, or a key that is held, may fall on a
// control that the first half has just put there. So a repeat counts only on the control that took
// the first press, and only if that control is marked `data-repeats`.

const CONTROLS = 'a, button, canvas, input, select, video, .poster';

let firstPressed = null;

function isStrayRepeat({ type, detail, target }) {
  const control = target.closest(CONTROLS);
  if (detail <= 1) firstPressed = control;
  if (detail <= 1 || !control) return false;
  if (control !== firstPressed) return true;
  return type === 'click' && !control.matches('[data-repeats], input, select');
}

export function ignoreStrayRepeats() {
  const ignore = (type, isStray) => document.addEventListener(type, (event) => {
    if (!isStray(event)) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
  ignore('mousedown', isStrayRepeat); // a slider moves before the click
  ignore('click', isStrayRepeat);
  ignore('keydown', ({ repeat, key, target }) => repeat && key === 'Enter' && !target.matches('[data-repeats]'));
}
