/** Paths on the drive. */

export const SHAPEFILE_EXTENSIONS = ["shp", "shx", "dbf", "prj", "cpg", "qix", "sbn", "sbx"];

/** @param {string} path */
export function splitPath(path) {
  return path === "" ? [] : path.split("/");
}

/**
 * A browser resolves ".." in a URL, which would then name another route.
 *
 * @param {string} name
 */
export function validateName(name) {
  if (["", ".", ".."].includes(name) || name.includes("/")) {
    throw new Error(`"${name}" is not a valid name: a name cannot be empty, "." or "..", or contain "/".`);
  }
  return name;
}

/**
 * @param {string} directory
 * @param {string} relativePath
 */
export function joinPath(directory, relativePath) {
  return directory === "" ? relativePath : `${directory}/${relativePath}`;
}

/** @param {string} path */
export function getName(path) {
  return splitPath(path).at(-1) ?? "";
}

/** @param {string} path */
export function getParent(path) {
  return splitPath(path).slice(0, -1).join("/");
}

/**
 * Returns the form in which paths are compared.
 *
 * @param {string} path
 */
export function foldPath(path) {
  return path.normalize().toLowerCase();
}

/**
 * Returns whether `path` is `root` or below it.
 *
 * @param {string} path
 * @param {string} root
 */
export function isInTree(path, root) {
  return root === "" || `${foldPath(path)}/`.startsWith(`${foldPath(root)}/`);
}

/**
 * Returns `path` without its extension, if that is the extension of a part of a shapefile.
 *
 * @param {string} path
 */
export function getShapefileStem(path) {
  const [, stem, extension = ""] = /^(.+)\.(\w{3})$/su.exec(path) ?? [];
  return SHAPEFILE_EXTENSIONS.includes(extension.toLowerCase()) ? stem : undefined;
}
