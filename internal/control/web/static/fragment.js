/** The URL fragment, which holds the selected shard, node and operation through a reload. */

export const readParameters = () => new URLSearchParams(location.hash.slice(1));

/**
 * Sets or deletes a parameter, without a history entry or a hashchange event.
 * @type {(name: string, value: string | undefined) => void}
 */
export function replaceParameter(name, value) {
  const parameters = readParameters();
  if (value === undefined) parameters.delete(name);
  else parameters.set(name, value);
  const url = new URL(location.href);
  url.hash = String(parameters);
  history.replaceState(null, "", url);
}
