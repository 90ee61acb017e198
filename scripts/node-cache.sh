# shellcheck shell=bash
# Finds and makes the JVM's ahead-of-time cache for nodes, which holds their classes.
# The JVM checks little of a cache, so its name has a checksum of it and of all that it was made for.

# Cached adapters are machine code for the processor that made them, and crash the JVM on others.
PORTABLE_CACHE=(-XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching)

# With these the JVM would refuse the cache, and then go without its own default one too.
UNCACHED_OPTIONS='^-XX:(\+Use(Serial|Parallel|G1|Shenandoah|Epsilon)GC|-UseZGC|-UseCompactObjectHeaders)$'
UNCACHED_OPTIONS+='|^-(javaagent|agentlib|agentpath|Xrun|Xbootclasspath|Dcom\.sun\.management|Djava\.system\.class)'
UNCACHED_OPTIONS+='|^--(add-|patch-module|limit-modules|module-path|upgrade-module-path|enable-native-access)'

# Prints where the cache goes if the installation is read-only. systemd sets the first variable.
spare_cache_directory() {
  echo "${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-/nonexistent}/.cache}/viewq}"
}

# has_room_for_cache LIB: the disk may be the node's own, so the cache never takes from its last GiB.
has_room_for_cache() {
  local directory=$1
  if [[ ! -w $directory ]]; then directory=$(spare_cache_directory); fi
  while [[ ! -d $directory ]]; do directory=$(dirname "$directory"); done
  (($(stat --file-system --format '%a * %S' "$directory") >= 1 << 30))
}

# node_cache_name JDK LIB FILE: prints the name that the file has if it is whole and current.
node_cache_name() {
  local sum
  sum=$({ stat --dereference --format '%n %s %Y' "$1"/lib/{modules,server/libjvm.so} "$2"/*.jar &&
    cat "${BASH_SOURCE[0]%/*}/launch.sh" "$3"; } 2>/dev/null | cksum) || return
  echo "node-${sum// /-}.aot"
}

# find_node_cache JDK LIB: prints its path, or fails.
find_node_cache() {
  local file
  for file in "$2"/node-*.aot "$(spare_cache_directory)"/node-*.aot; do
    if [[ -f $file && ${file##*/} == "$(node_cache_name "$1" "$2" "$file")" ]]; then
      echo "$file"
      return
    fi
  done
  return 1
}

# use_node_cache JDK LIB: adds to `tuning` either the cache, or when the node is to make one.
use_node_cache() {
  local cache after=${VIEWQ_WARM_UP_AFTER:-60}
  if [[ ! $after =~ ^([0-9]{1,9}|never)$ ]]; then
    echo "viewq: VIEWQ_WARM_UP_AFTER must be a number of seconds, or never." >&2
    return 2
  fi
  if is_given "$SHARING_OPTIONS|$UNCACHED_OPTIONS"; then return; fi
  if cache=$(find_node_cache "$@"); then
    # Under an option that is not listed above, the JVM goes on without it.
    tuning+=(-XX:AOTCache="$cache" "${PORTABLE_CACHE[@]}" -Xlog:aot=off:stderr)
  elif [[ $after != never ]] && ! has_one_core && has_room_for_cache "$2"; then
    tuning+=(-Dviewq.warmUpSeconds=$((10#$after)))
  fi
}

# make_node_cache JDK LIB COMMAND...: the command writes the file that VIEWQ_CACHE_DRAFT names.
make_node_cache() (
  local directory=$2 cache output
  if [[ ! -w $directory ]]; then directory=$(spare_cache_directory); fi
  if ! mkdir -p "$directory" 2>/dev/null || [[ ! -w $directory ]]; then
    echo "viewq: cannot write to $2 or $directory. Run 'viewq warm-up' as the user who installed viewq." >&2
    return 1
  fi
  # Nodes that share a host ask at the same moment.
  exec 9<"$directory"
  flock 9
  if cache=$(find_node_cache "$1" "$2"); then
    echo "$cache is current."
    return
  fi
  export VIEWQ_CACHE_DRAFT=$directory/node.draft
  rm -f "$VIEWQ_CACHE_DRAFT" "$directory"/node-*.aot
  output=$("${@:3}" 2>&1 9<&-) || { rm -f "$VIEWQ_CACHE_DRAFT" && echo "$output" >&2 && return 1; }
  cache=$directory/$(node_cache_name "$1" "$2" "$VIEWQ_CACHE_DRAFT")
  chmod a+r "$VIEWQ_CACHE_DRAFT"
  sync "$VIEWQ_CACHE_DRAFT"
  mv "$VIEWQ_CACHE_DRAFT" "$cache"
  echo "Wrote $cache, which a node uses from its next start."
)
