export { Client } from "./client.js";
export { WRITE_TIMEOUT_MS } from "./connection.js";
export { HivegraphError } from "./errors.js";
export { tagVertex } from "./slots.js";
