/** Turns the files and trees that the user chooses or drops into uploads. */

import { TargetDirectory } from "#scripts/directories.js";
import { getElement } from "#scripts/dom.js";
import { canWrite } from "#scripts/identity.js";
import { connectButton, reportErrors, showMessage } from "#scripts/messages.js";
import { joinPath, splitPath } from "#scripts/paths.js";
import { getRoute } from "#scripts/routes.js";
import { addUpload } from "#scripts/uploads.js";

export function acceptsUploads() {
  return canWrite() && getRoute().view === "files" && !getRoute().at;
}

/**
 * @template Result
 * @param {TargetDirectory} directory
 * @param {string} name
 * @param {Promise<Result>} result
 */
function explainFailure(directory, name, result) {
  return result.catch((error) => {
    throw new Error(`${joinPath(directory.path, name)} is not uploaded: ${error.message}`, { cause: error });
  });
}

/**
 * Uploads a dropped file or tree. An unreadable entry does not stop the others.
 *
 * @param {TargetDirectory} directory
 * @param {FileSystemEntry} entry
 */
async function uploadEntry(directory, entry) {
  if (entry.isFile) {
    const file = new Promise((resolve, reject) => /** @type {FileSystemFileEntry} */ (entry).file(resolve, reject));
    return addUpload(directory, await explainFailure(directory, entry.name, file));
  }
  const reader = /** @type {FileSystemDirectoryEntry} */ (entry).createReader();
  /** @type {FileSystemEntry[][]} */
  const batches = [];
  while (batches.at(-1)?.length !== 0) {
    const batch = new Promise((resolve, reject) => reader.readEntries(resolve, reject));
    batches.push(await explainFailure(directory, entry.name, batch));
  }
  const subdirectory = directory.getDescendant([entry.name]);
  if (batches.length === 1) {
    addUpload(subdirectory, null);
  }
  await Promise.all(batches.flat().map((child) => uploadEntry(subdirectory, child)));
}

/**
 * As `uploadEntry`, for a tree from the browser's directory picker.
 *
 * @param {TargetDirectory} directory
 * @param {FileSystemHandle} handle
 */
async function uploadHandle(directory, handle) {
  if (handle instanceof FileSystemFileHandle) {
    return addUpload(directory, await explainFailure(directory, handle.name, handle.getFile()));
  }
  const children = await explainFailure(
    directory,
    handle.name,
    Array.fromAsync(/** @type {FileSystemDirectoryHandle} */ (handle).values()),
  );
  const subdirectory = directory.getDescendant([handle.name]);
  if (children.length === 0) {
    addUpload(subdirectory, null);
  }
  await Promise.all(children.map((child) => uploadHandle(subdirectory, child)));
}

/** A file input reports no empty directory, so it serves only where the browser has no directory picker. */
async function chooseDirectory() {
  const { showDirectoryPicker } = /** @type {{showDirectoryPicker?: () => Promise<FileSystemDirectoryHandle>}} */ (
    window
  );
  if (!showDirectoryPicker) {
    return getElement("directory-input").click();
  }
  const directory = new TargetDirectory(getRoute().path);
  const handle = await showDirectoryPicker().catch((error) =>
    error.name === "AbortError" ? null : Promise.reject(error),
  );
  if (handle) {
    await uploadHandle(directory, handle);
  }
}

/** Connects the buttons and the dropping of files. */
export function initializeSources() {
  getElement("upload").onclick = () => getElement("file-input").click();
  connectButton(getElement("upload-directory"), chooseDirectory);
  for (const input of ["file-input", "directory-input"].map((id) => getElement(id, HTMLInputElement))) {
    input.onchange = () => {
      const directory = new TargetDirectory(getRoute().path);
      for (const file of input.files ?? []) {
        addUpload(directory.getDescendant(splitPath(file.webkitRelativePath).slice(0, -1)), file);
      }
      if (input.webkitdirectory) {
        showMessage(
          "muted",
          "This browser reports no empty directories here. To include them, drop the directory onto the page.",
        );
      }
      input.value = "";
    };
  }
  document.ondragover = (event) => event.preventDefault();
  document.ondrop = (event) => {
    event.preventDefault();
    const directory = new TargetDirectory(getRoute().path);
    const items = [...(event.dataTransfer?.items ?? [])].filter((item) => item.kind === "file");
    const uploadItem = (/** @type {DataTransferItem} */ item) => {
      const [entry, file] = [item.webkitGetAsEntry(), item.getAsFile()];
      if (!acceptsUploads()) {
        throw new Error(canWrite() ? "Open a directory in the present to upload into it." : "Your role cannot upload.");
      }
      return entry?.isDirectory ? uploadEntry(directory, entry) : file && addUpload(directory, file);
    };
    void reportErrors(() => Promise.all(items.map(uploadItem)));
  };
}
