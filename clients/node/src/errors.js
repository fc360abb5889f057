export class HivegraphError extends Error {
  /** @param {string} message Starts with the code, like an error reply. */
  constructor(message) {
    super(message);
    this.name = "HivegraphError";
    /** @readonly */
    this.code = message.split(" ", 1)[0];
  }
}
