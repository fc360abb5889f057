// One ioredis connection, with the handshake, write deadlines and detection of a frozen node.
import { Redis, ReplyError } from "ioredis";

export const WRITE_TIMEOUT_MS = 5000;
const CLOCK_SAMPLE_INTERVAL_MS = 10_000;
// Silence is counted in ticks, so that a blocked event loop does not count against the node.
const TICK_MS = 125;
// A running node can take 5 s to reply, so a shorter silence only causes a probe.
const PROBE_DELAY_TICKS = 250 / TICK_MS;
const PROBE_TIMEOUT_TICKS = 1000 / TICK_MS;
const REPLY_TIMEOUT_TICKS = 6000 / TICK_MS;

/**
 * Returns a client that neither reconnects nor resends.
 * @param {import("ioredis").RedisOptions} options
 */
function createTransport(options) {
  const settings = { retryStrategy: null, enableReadyCheck: false, disableClientInfo: true };
  const transport = new Redis({ ...settings, disconnectTimeout: 0, ...options });
  return transport.on("error", () => {}); // The pending commands are rejected as well.
}

/**
 * After this reply, the node has executed no unanswered command of the connection.
 * @param {Error} error
 */
function isClosingNotice(error) {
  return error instanceof ReplyError && error.message.startsWith("CLOSING ");
}

export class Connection {
  /** @type {"connecting" | "ready" | "closed"} */
  state = "connecting";
  #transport;
  #endpoint;
  #onClose;
  #pendingCount = 0;
  #isCorked = false;
  /** @type {Error | undefined} The cause of the close. */
  #failure;
  #hasClosingNotice = false;
  /** The node's Unix time minus performance.now(). */
  #clockOffsetMs = -Infinity;
  #clockTimer = setInterval(() => this.resampleClock(), CLOCK_SAMPLE_INTERVAL_MS).unref();
  /** @type {NodeJS.Timeout | undefined} Runs while replies are pending. */
  #tickTimer;
  #silentTickCount = 0;
  /** @type {Redis | undefined} */
  #probeTransport;
  /** @type {number | undefined} Set while a probe is unanswered. */
  #probeTickCount;

  /**
   * @param {import("ioredis").RedisOptions} endpoint The host, port and TLS options.
   * @param {(error: Error) => void} onClose Runs once, before the pending commands are rejected.
   */
  constructor(endpoint, onClose) {
    this.#endpoint = endpoint;
    this.#onClose = onClose;
    this.#transport = createTransport(endpoint)
      .on("connect", () => this.#transport.stream.on("data", () => this.#recordInput()))
      // An idle connection gets its closing notice as an error event.
      .on("error", (error) => this.close(error))
      .on("close", () => this.close(new Error("the node closed the connection")));
  }

  /**
   * Returns the node's cluster ID.
   * @param {import("../types.js").ClientOptions} options
   */
  async logIn({ username = "default", password, name }) {
    const replies = await Promise.all([
      password !== undefined && this.#call("AUTH", [username, password]),
      name !== undefined && this.#call("CLIENT", ["SETNAME", name]),
      this.#call("CLIENT", ["CAPA", "closing"]),
      this.#call("INFO", ["cluster"]),
    ]);
    await this.#sampleClock(); // Not behind AUTH, whose duration would make the sample inexact.
    return /cluster_id:(\d+)/.exec(replies[3].toString())?.[1] ?? "0";
  }

  /** False also between the end of the stream and the close event. */
  isWritable() {
    return this.state === "ready" && this.#transport.stream.writable;
  }

  /**
   * Rejects with a ReplyError, or with an error for which mayHaveExecuted() decides.
   * @param {Pick<import("./commands.js").Command, "name" | "values" | "acceptsDeadline">} command
   */
  sendCommand({ name, values, acceptsDeadline }) {
    if (!this.#isCorked) {
      // The commands of one iteration of the event loop share a system call.
      this.#isCorked = true;
      this.#transport.stream.cork();
      setImmediate(() => {
        this.#isCorked = false;
        this.#transport.stream.uncork();
      });
    }
    if (!acceptsDeadline) return this.#call(name, values);
    const deadlineMs = Math.floor(performance.now() + this.#clockOffsetMs + WRITE_TIMEOUT_MS);
    return this.#call(name, [...values, "DEADLINE", String(deadlineMs)]);
  }

  hasPendingCommands() {
    return this.#pendingCount > 0;
  }

  /** Whether a command that the close left unanswered can have been executed. */
  mayHaveExecuted() {
    return !this.#hasClosingNotice;
  }

  resampleClock() {
    if (this.isWritable()) this.#sampleClock().catch(() => {}); // close() reports the failure.
  }

  /** @param {Error} error */
  close(error) {
    if (this.state === "closed") return;
    this.state = "closed";
    this.#failure = error;
    clearInterval(this.#clockTimer);
    clearInterval(this.#tickTimer);
    this.#transport.disconnect();
    this.#probeTransport?.disconnect();
    this.#onClose(error);
  }

  // The reply can have waited behind others, so it only bounds the offset from both sides.
  async #sampleClock() {
    const sendTime = performance.now();
    const [seconds, microseconds] = await this.#call("TIME", []);
    const nodeTimeMs = Number(seconds) * 1000 + Number(microseconds) / 1000;
    const offsetMs = Math.max(this.#clockOffsetMs, nodeTimeMs - performance.now());
    this.#clockOffsetMs = Math.min(offsetMs, nodeTimeMs - sendTime);
  }

  /**
   * @param {string} name
   * @param {(string | Buffer)[]} values
   * @returns {Promise<any>}
   */
  #call(name, values) {
    if (this.#pendingCount++ === 0) this.#silentTickCount = 0;
    if (this.state !== "closed")
      this.#tickTimer ??= setInterval(() => this.#checkSilence(), TICK_MS);
    return this.#transport.callBuffer(name, values).then(
      (reply) => {
        this.#pendingCount--;
        return reply;
      },
      (error) => {
        this.#pendingCount--;
        this.#hasClosingNotice ||= isClosingNotice(error);
        if (error instanceof ReplyError && !isClosingNotice(error)) throw error;
        this.close(error);
        throw new Error(this.#failure?.message);
      },
    );
  }

  #recordInput() {
    this.#silentTickCount = 0;
    if (this.#probeTickCount !== undefined) this.#probeTickCount = 0;
  }

  #checkSilence() {
    if (this.#pendingCount === 0) {
      clearInterval(this.#tickTimer);
      this.#tickTimer = undefined;
    } else if (++this.#silentTickCount > REPLY_TIMEOUT_TICKS) {
      this.close(new Error(`no reply within ${REPLY_TIMEOUT_TICKS * TICK_MS} ms`));
    } else if (this.#probeTickCount === undefined) {
      if (this.#silentTickCount % PROBE_DELAY_TICKS === 0) this.#startProbe();
    } else if (++this.#probeTickCount >= PROBE_TIMEOUT_TICKS) {
      this.close(new Error("no reply, also to a PING on another connection"));
    }
  }

  // Only a timeout counts: a node that shuts down refuses connections while it still replies.
  #startProbe() {
    if (!this.#probeTransport || this.#probeTransport.status === "end") {
      this.#probeTransport = createTransport(this.#endpoint);
    }
    const finishProbe = () => (this.#probeTickCount = undefined);
    this.#probeTickCount = 0;
    this.#probeTransport.ping().then(finishProbe, finishProbe);
  }
}
