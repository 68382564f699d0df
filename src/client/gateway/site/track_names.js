// What the menus call a title's audio tracks and subtitles.

function languageName(code) {
  const names = new Intl.DisplayNames(undefined, { type: 'language' });
  return /^[a-z]{2,3}$/.test(code) && code !== 'und' ? names.of(code) : '';
}

// A name that comes again gets a number, so that no two entries of a menu are alike.
function distinct(names) {
  return names.map((name, at) => {
    const earlier = names.slice(0, at).filter((other) => other === name).length;
    return earlier ? `${name} ${earlier + 1}` : name;
  });
}

export function audioNames({ audio_tracks: languages, audio_roles: roles }) {
  return distinct(languages.map((code, track) =>
    (languageName(code) || `Audio ${track + 1}`) + (roles[track] === 'main' ? '' : `, ${roles[track]}`)));
}

// `plain` follows the language of ordinary subtitles, in a menu that has no heading.
export function subtitleNames({ subtitles }, plain = '') {
  return distinct(subtitles.map((track) => {
    const { language, forced, hearing_impaired: sounds, commentary, caption_service: service } = track;
    if (service) return `Closed captions (${service})`;
    return (languageName(language) || 'Other') + (sounds ? ' captions' : plain)
      + (commentary ? ', commentary' : '') + (forced ? ' (forced)' : '');
  }));
}
