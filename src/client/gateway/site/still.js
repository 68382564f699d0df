// A film that is at rest has no session to fetch a picture, so the tab keeps the last one.

export function keepStill(canvas, name) {
  sessionStorage.setItem('still', JSON.stringify({ name, url: canvas.toDataURL('image/jpeg') }));
}

// `isWanted` is asked once the picture is decoded, since play may have begun by then.
export function showStill(canvas, name, isWanted) {
  const still = JSON.parse(sessionStorage.getItem('still'));
  if (still?.name !== name) return;
  const image = Object.assign(new Image(), { src: still.url });
  image.onload = () => {
    if (!isWanted()) return;
    Object.assign(canvas, { width: image.width, height: image.height });
    canvas.getContext('2d').drawImage(image, 0, 0);
  };
}
