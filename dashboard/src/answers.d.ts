// The answers that the dashboard reads. openapi.yaml explains their fields.

interface Bearer {
  name: string;
  role: string;
  zone_prefix: string;
  site?: string;
  may: string[];
}

interface Overview {
  cluster_id: string;
  node: string;
  rates?: Rates;
  nodes: NodeHealth[];
  groups: GroupHealth[];
  directory: GroupHealth;
  sites?: Site[];
  standbys?: StandbyHealth[];
  unfenced?: string[];
  events: ViewEvent[];
}

interface Site {
  site: string;
  nodes: string[];
  groups: number[];
}

type StandbyState =
  | "unfenced"
  | "vouched"
  | "fenced"
  | "switching"
  | "unknown"
  | "stopped"
  | "copying"
  | "behind"
  | "current";

interface StandbyHealth {
  site: string;
  serves_at: string;
  host: string;
  state: StandbyState;
  lag_ms?: number;
  groups: number;
  whole_groups: number;
  keepers: { node: string; state: StandbyState; problem: string }[];
}

interface Rates {
  requests: number;
  refused: number;
  median_wait_ms: number;
  p99_wait_ms: number;
}

interface NodeHealth {
  node: string;
  address: string;
  state: "joining" | "active" | "draining" | "drained" | "leaving";
  problem?: string;
  program?: { version: string; level: number };
  rates?: Rates;
  vitals?: {
    ready: boolean;
    stuck: boolean;
    disk_low: boolean;
    disk_free_bytes: number;
    connections: number;
  };
}

interface GroupHealth {
  group: number;
  state: "serving" | "waiting" | "unknown";
  can_lose: number;
  quarantined?: boolean;
  view: number;
  sequencer?: string;
  ready: string[];
  not_ready: { node: string; reason: string; cut_off?: boolean }[];
}

interface ViewEvent {
  at_ms: number;
  cause: string;
  reason: string;
  groups: number[];
  partial: boolean;
}

interface Counts {
  ready: number;
  delayed: number;
  blocked?: number;
  claimed: number;
  overdue: number;
  dead: number;
  completed: number;
  cancelled: number;
  arrivals?: number;
  deaths?: number;
  /** Only a queue's counts have these two. */
  paused?: boolean;
  quarantined?: boolean;
}

interface Queue extends Counts {
  zone: string;
  queue: string;
  paused: boolean;
  oldest_ready_ms?: number;
  oldest_ready_is_bound?: boolean;
  crash_looping?: number;
  /** Set by the page, on a row that it could not read again. */
  isOld?: boolean;
}

interface Task {
  zone: string;
  id: string;
  queue: string;
  state?: string;
  attempt: number;
  episode?: number;
  cancel_requested?: boolean;
  holder?: string;
  lock?: string;
  locks?: string[];
  tag?: string;
  resumed?: number;
  crash_looping?: boolean;
  waiting_for?: string[];
  on_cancelled?: "continue";
  reason?: string;
  payload?: unknown;
  result?: unknown;
  enqueued_at?: string;
  claimed_at?: string;
  due_at?: string;
  finished_at?: string;
  /** As in a queue. */
  isOld?: boolean;
}

interface TaskEvent {
  event: string;
  at: string;
  queue: string;
  attempt: number;
  worker?: string;
  by?: string;
  reason?: string;
  result?: unknown;
}

interface JSON {
  rawJSON(text: string): unknown;
}
