// The public interface of the package. See docs/clients.md.
import type { ConnectionOptions } from "node:tls";

/** A number must be a safe integer, so pass larger IDs as strings or bigints. */
export type Vertex = string | bigint | number;
export type Argument = Vertex | Buffer;
export type Direction = "OUT" | "IN";
export type Edge = [type: string, source: Vertex, target: Vertex];
export type Reply = string | number | Buffer | null | Reply[];

export interface ClientOptions {
  /** Client ports of any nodes as HOST:PORT. The default is 127.0.0.1:7400. */
  addresses?: string[];
  username?: string;
  password?: string;
  /** Turns TLS on. */
  tls?: ConnectionOptions;
  /** For CLIENT SETNAME. */
  name?: string;
  /** If false, only `addresses` are used, one at a time, and all commands stay in order. */
  routing?: boolean;
  /** Nodes of other clusters count as unreachable. The default is the first ID seen. */
  clusterId?: string;
}

/** A false condition gives a HivegraphError with the code REJECTED. */
export interface AddOptions {
  timeMs?: number;
  properties?: string | Buffer;
  /** Leaves an existing edge unchanged. */
  nx?: boolean;
  /** Only replaces the properties of an existing edge. */
  xx?: boolean;
  /** For the source's OUT list. This and the guards apply only to creating the edge. */
  maxDegree?: number;
  ifEdges?: Edge[];
  unlessEdges?: Edge[];
}

export interface RemoveOptions {
  /** The removal is rejected unless the edge is present with this time. */
  ifTimeMs?: number;
}

export interface TimeWindow {
  sinceMs?: number;
  untilMs?: number;
}

export interface PageOptions extends TimeWindow {
  limit?: number;
  cursor?: string;
  isAscending?: boolean;
}

export interface Page {
  /** "0" after the last page. */
  nextCursor: string;
  neighbors: bigint[];
}

/**
 * Share one client: it pipelines concurrent commands on one connection to each node. Commands on the
 * same source, list vertex or key run in the order of the calls, and others in any order.
 */
export class Client {
  constructor(options?: ClientOptions);
  /** Decodes strings as UTF-8, except for packed integers, which stay a Buffer. */
  execute(...command: Argument[]): Promise<Reply>;
  /** Returns every string as a Buffer, for binary properties, keys and values. */
  executeBuffer(...command: Argument[]): Promise<Reply>;
  /** Returns whether the edge is new. */
  addEdge(type: string, source: Vertex, target: Vertex, options?: AddOptions): Promise<boolean>;
  /** Returns whether the edge existed. */
  removeEdge(
    type: string,
    source: Vertex,
    target: Vertex,
    options?: RemoveOptions,
  ): Promise<boolean>;
  getDegree(
    type: string,
    direction: Direction,
    vertex: Vertex,
    window?: TimeWindow,
  ): Promise<number>;
  readPage(
    type: string,
    direction: Direction,
    vertex: Vertex,
    options?: PageOptions,
  ): Promise<Page>;
  /** Refuses new commands, waits for the pending ones, and closes the connections. */
  close(): Promise<void>;
}

export class HivegraphError extends Error {
  /** A prefix of docs/commands.md. A write can have been applied only after INDETERMINATE. */
  readonly code: string;
}

/** From sending a write until its DEADLINE. */
export const WRITE_TIMEOUT_MS: number;

/** Returns `{tag}vertex`, which a stock Redis Cluster client sends to the vertex's leader. */
export function tagVertex(vertex: Vertex): string;
