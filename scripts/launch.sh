# shellcheck shell=bash
# Starts the JVM, for a checkout's ./viewq and for an installed bin/viewq.

# shellcheck source=scripts/find-jdk.sh
source "${BASH_SOURCE[0]%/*}/find-jdk.sh"
# shellcheck source=scripts/java-options.sh
source "${BASH_SOURCE[0]%/*}/java-options.sh"
# shellcheck source=scripts/node-cache.sh
source "${BASH_SOURCE[0]%/*}/node-cache.sh"

# launch LAUNCHER LIB ARGUMENT...: becomes the JVM that runs the jars in LIB.
launch() {
  local launcher=$1 lib=$2 home given overrides words quoted tuning
  shift 2
  # The copy of 0.4.0 has the commands for a cluster that cannot reach this release's levels yet.
  if [[ ${1:-} == 0.4.0 ]]; then lib=$VIEWQ_FROZEN_LIB && shift; fi
  if [[ $lib == *:* ]]; then
    echo "viewq: Java cannot run from a path that has a colon. Move viewq out of $lib." >&2
    return 1
  fi
  # The JVM hands the host's locale to native code too. RocksDB would misread fractions where there
  # is a decimal comma, errors would be translated, and under cron no path could have an accent.
  export LC_ALL=C.UTF-8
  unset LANGUAGE
  home=$(find_jdk java)
  if [[ $* == warm-up && $lib != "${VIEWQ_FROZEN_LIB:-}" ]]; then
    "$launcher" warm-up commands && exec "$launcher" warm-up nodes
    return
  fi
  # Its temporary nodes must not take the real one's ports, log files or heap.
  if [[ $* == 'warm-up nodes' ]]; then unset "${OPTION_VARIABLES[@]}"; fi
  read_options "${1:-}" || return
  settle_options

  local cache=$lib/viewq.aot
  local brief=(-XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData)
  local lasting steady node_tuning
  set_lasting_options
  case ${1:-} in
    node)
      tuning=("${node_tuning[@]}")
      use_node_cache "$home" "$lib" || return
      ;;
    # Huge pages save a saturating driver a fifth of its time, which it would take from the nodes.
    bench) tuning=("${lasting[@]}" -XX:MaxGCPauseMillis=15 -XX:+UseTransparentHugePages) ;;
    demo | faults) tuning=("${lasting[@]}" -XX:MaxGCPauseMillis=15) ;;
    # A driver's pauses would count as its devices' waits.
    drive) tuning=("${lasting[@]}" "${steady[@]}" -XX:+UseZGC -XX:ErgoHeapSizeLimit=3g -XX:+PerfDisableSharedMem) ;;
    # Unlike -Xmx, this limit yields to a larger -Xms in the environment.
    backup | restore) tuning=(-XX:+UseParallelGC -XX:-UsePerfData -XX:MaxRAMPercentage=75
      -XX:ErgoHeapSizeLimit=384m -Dviewq.log=warn) ;;
    # The young generation fills whatever it is given. As a share, it fits any -Xmx.
    import) tuning=(-XX:+UseParallelGC -XX:-UsePerfData -XX:ErgoHeapSizeLimit=4g -XX:NewRatio=4) ;;
    warm-up)
      tuning=("${brief[@]}" -XX:ErgoHeapSizeLimit=384m)
      if [[ ${2:-commands} == commands ]]; then tuning+=(-XX:AOTCacheOutput="$cache.new" "${PORTABLE_CACHE[@]}"); fi
      ;;
    *)
      tuning=("${brief[@]}")
      # The JVM passes over a cache that another JDK made. That is not worth a complaint.
      if is_newer "$cache" "$lib"/*.jar && ! is_given "$SHARING_OPTIONS" && is_whole "$cache"; then
        tuning+=(-XX:AOTCache="$cache" "${PORTABLE_CACHE[@]}" -Xlog:disable)
      fi
      ;;
  esac
  # A scenario's own devices meet the failover too, and its pauses would count as their waits.
  if [[ ${1:-} == bench && $* == *--scenario* ]]; then
    tuning=("${lasting[@]}" "${steady[@]}" -XX:+UseZGC -XX:+PerfDisableSharedMem)
  fi
  # ZGC takes most of a second for each GiB of initial heap, so the node claims that as it runs. A
  # size in the JVM's own variables comes earlier on its command line, and would clash with this one.
  if [[ ${1:-} == node ]] && ! is_given '^-Xms|^-XX:(Initial|Min)HeapSize='; then
    tuning+=(-XX:InitialHeapSize=32m)
  fi
  # G1 aims at pauses of 200 ms, the very length that makes a node suspect.
  if [[ ${1:-} == node ]] && is_given '^-XX:(\+UseG1|-UseZ)GC$'; then tuning+=(-XX:MaxGCPauseMillis=15); fi
  # The store's cache is filled and emptied by many threads. With an arena for each, which is
  # glibc's default, what one has freed is of no use to the others, and it takes twice its size.
  # Without a fixed threshold, glibc also keeps the large blocks of each flushed memtable.
  if [[ ${1:-} == node ]]; then
    export MALLOC_ARENA_MAX=${MALLOC_ARENA_MAX:-2} MALLOC_MMAP_THRESHOLD_=${MALLOC_MMAP_THRESHOLD_:-262144}
  fi
  # The optimising compiler would take half of a lone core for a minute, and requests would wait.
  if [[ ${1:-} == node ]] && has_one_core; then tuning+=(-XX:TieredStopAtLevel=1); fi
  if [[ -t 2 ]]; then tuning+=(-Dviewq.terminal=true); fi

  # The JVM locks a signed jar for 0.2 s to check it, and a node's other threads would wait to look
  # for their classes in it. So Bouncy Castle's come last.
  local path=$lib/\* jar
  if [[ -d $lib/lab ]]; then path+=:$lib/lab/\*; fi
  if [[ ${1:-} == node ]]; then
    path=
    for jar in "$lib"/*.jar; do
      if [[ $jar == "$lib"/bc* ]]; then path=$path:$jar; else path=:$jar$path; fi
    done
  fi

  # The JVM writes its warnings to standard output unless told otherwise, and that is for results.
  # A lack of huge pages is not worth one.
  local warnings=(-XX:+DisplayVMOutputToStderr -Xlog:all=off:stdout '-Xlog:all=warning,pagesize=off:stderr')
  split_options "${VIEWQ_JAVA_OPTS:-}"
  local java=("$home/bin/java" "${warnings[@]}" --enable-native-access=ALL-UNNAMED
    --sun-misc-unsafe-memory-access=allow -Djava.library.path="$lib/native" "${tuning[@]}" "${words[@]}"
    "${overrides[@]}" -Dpicocli.disable.closures=true -Dviewq.launcher="$launcher" -Dviewq.typed="$0"
    -cp "${path#:}" io.viewq.cli.Viewq "$@")
  case $* in
    warm-up | 'warm-up commands') warm_up "$cache" "${java[@]}" ;;
    'warm-up nodes') make_node_cache "$home" "$lib" "${java[@]}" ;;
    *) exec "${java[@]}" ;;
  esac
}

# Sets lasting, steady and node_tuning: the JVM's options for processes that run for long.
set_lasting_options() {
  lasting=(-XX:+UseCompactObjectHeaders -Dio.netty.leakDetection.level=disabled)
  # By default the optimising compiler leaves out whatever has not happened yet, such as a failover.
  # A hundred of the hottest methods then fell back to the interpreter just when one came.
  steady=(-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:-UseTypeSpeculation
    -XX:-ProfileExceptionHandlers)
  # Given up to twelve threads, it would take that many cores from the work at each surprise.
  if (($(nproc) > 4)); then steady+=(-XX:CICompilerCount=3); fi
  # A pause of 200 ms makes a node's peers suspect it, hence ZGC. The heap is modest because the
  # store's memory is outside it, and five nodes may share a machine. The JVM's statistics file
  # would make each pause wait for a busy disk, and memory that is given back is slow to get again.
  node_tuning=("${lasting[@]}" "${steady[@]}" -XX:+UseZGC -XX:MaxRAMPercentage=18 -XX:ErgoHeapSizeLimit=5g
    -XX:-ZUncommit -XX:+PerfDisableSharedMem -XX:+ExitOnOutOfMemoryError)
  # This is for the compiled code. The node itself asks for the heap's huge pages.
  node_tuning+=(-XX:+UseTransparentHugePages)
  # With no branch left out, the usual inlining keeps a core compiling for the first half minute.
  node_tuning+=(-XX:FreqInlineSize=150 -XX:InlineSmallCode=1500)
}

# nproc knows of taskset, but not of a container's quota.
has_one_core() {
  local quota=max period=1 limit=/sys/fs/cgroup/cpu.max
  if [[ -r $limit ]]; then read -r quota period <"$limit"; fi
  (($(env --unset OMP_NUM_THREADS nproc) == 1)) || [[ $quota != max && $quota -le $period ]]
}

# is_newer FILE OTHER...
is_newer() {
  local file=$1 other
  for other in "${@:2}"; do [[ $file -nt $other ]] || return 1; done
}

# is_whole CACHE: a damaged one crashes the JVM.
is_whole() {
  [[ -r $1.sum && -r $1 && $(cksum <"$1") == "$(<"$1.sum")" ]]
}

# warm_up CACHE COMMAND...: the cache gets its name only once it is whole.
warm_up() {
  local cache=$1 output
  if [[ ! -w ${cache%/*} ]]; then
    echo "viewq: cannot write to ${cache%/*}. Run this as the user who installed viewq." >&2
    return 1
  fi
  output=$(env --unset VIEWQ_TOKEN "${@:2}" 2>&1) || { echo "$output" >&2 && return 1; }
  cksum <"$cache.new" >"$cache.sum"
  sync "$cache.new" "$cache.sum"
  mv "$cache.new" "$cache"
  sync "${cache%/*}"
  echo "Wrote $cache. Run this again after upgrading viewq or Java."
}
