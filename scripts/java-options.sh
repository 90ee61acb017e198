# shellcheck shell=bash
# Reconciles the JVM options in the environment with each other and with the launcher's own.
# They stay in their variables: on the command line, a trust store's password would show in ps.

# In the order in which the JVM gets them. A later option overrides an earlier one.
OPTION_VARIABLES=(JAVA_TOOL_OPTIONS JDK_JAVA_OPTIONS VIEWQ_JAVA_OPTS _JAVA_OPTIONS)

# These listen on a port, which a node on this host or a command's parent already has.
LISTENING_OPTIONS='^(-agentlib:jdwp=|-Xrunjdwp:).*server=y|^-Dcom\.sun\.management\.jmxremote'
LISTENING_OPTIONS+='|^-javaagent:[^=]*=((.*:)?[0-9]+(:|$)|(.*,)?port=)'
# These write to standard output, which is for results.
PRINTING_OPTIONS='^-verbose|^-XX:\+PrintGC(Details)?$|^-Xlog(:[^:]*(:(stdout)?(:.*)?)?)?$'
# The JVM takes none of these together with an ahead-of-time cache.
SHARING_OPTIONS='^-Xshare:|^-XX:(Shared(Archive|ClassList)File|DumpLoadedClassList|ArchiveClassesAtExit)='
SHARING_OPTIONS+='|^-XX:(AOT|\+AutoCreateSharedArchive)'

# split_options TEXT: sets `words` as the JVM would split it, and `quoted` to them as they are written.
split_options() {
  local rest=$1 part word
  local next=$'^[[:space:]]*(([^[:space:]"\']|"[^"]*"|\'[^\']*\')+)'
  local quotation=$'^([^"\']*)("[^"]*"|\'[^\']*\')(.*)'
  words=() quoted=()
  while [[ $rest =~ $next ]]; do
    part=${BASH_REMATCH[1]} rest=${rest:${#BASH_REMATCH[0]}} word=
    quoted+=("$part")
    while [[ $part =~ $quotation ]]; do
      word+=${BASH_REMATCH[1]}${BASH_REMATCH[2]:1:-1} part=${BASH_REMATCH[3]}
    done
    words+=("$word$part")
  done
  [[ $rest != *[\"\']* ]]
}

# read_options COMMAND: takes the options that would break it out of the variables, also for the
# JVMs that it starts. Sets `given` to the rest, with the contents of the files that they name.
read_options() {
  local unwanted=$LISTENING_OPTIONS\|$PRINTING_OPTIONS variable words quoted kept i
  case $1 in
    node) unwanted='^$' ;;
    warm-up) unwanted+=\|$SHARING_OPTIONS ;;
  esac
  given=()
  for variable in "${OPTION_VARIABLES[@]}"; do
    if ! split_options "${!variable:-}"; then
      echo "viewq: $variable has a quotation mark without its pair." >&2
      return 1
    fi
    kept=()
    for i in "${!words[@]}"; do
      if [[ ! ${words[i]} =~ $unwanted ]]; then
        kept+=("${quoted[i]}")
        note_option "${words[i]}"
      fi
    done
    if ((${#kept[@]} < ${#words[@]})); then export "$variable=${kept[*]}"; fi
  done
}

# The JVM itself complains of a file that it cannot read.
note_option() {
  local words quoted
  if [[ $1 =~ ^(@|-XX:VMOptionsFile=)(.+) && -f ${BASH_REMATCH[2]} ]]; then
    split_options "$(sed 's/#.*//' "${BASH_REMATCH[2]}")" || true
    given+=("${words[@]}")
  else
    given+=("$1")
  fi
}

# is_given PATTERN
is_given() {
  local option
  for option in "${given[@]}"; do [[ $option =~ $1 ]] && return; done
  return 1
}

# Sets `overrides` to what must follow the given options, where the JVM would refuse to choose:
# the last collector that is given replaces all others, and the heap starts no larger than it may get.
settle_options() {
  local option collector chosen='' collectors=(Serial Parallel Z) least=0 most=0
  for option in "${given[@]}"; do
    if [[ $option =~ ^-XX:\+Use(Serial|Parallel|G1|Z|Shenandoah|Epsilon)GC$ ]]; then
      chosen=${BASH_REMATCH[1]} collectors+=("${BASH_REMATCH[1]}")
    elif [[ $option == "-XX:-Use${chosen}GC" ]]; then
      chosen=
    elif [[ $option =~ ^(-Xms|-XX:(Initial|Min)HeapSize=)([0-9]+[kKmMgGtT]?)$ ]]; then
      least=$(numfmt --from=iec "${BASH_REMATCH[3]^^}")
    elif [[ $option =~ ^(-Xmx|-XX:MaxHeapSize=)([0-9]+[kKmMgGtT]?)$ ]]; then
      most=${BASH_REMATCH[2]^^}
    fi
  done
  overrides=()
  for collector in "${collectors[@]}"; do
    if [[ -n $chosen && $collector != "$chosen" ]]; then overrides+=("-XX:-Use${collector}GC"); fi
  done
  if ((least > 0)) && [[ $most != 0 ]] && ((least > $(numfmt --from=iec "$most"))); then
    overrides+=("-Xms$most")
    # The JVM reads this variable after its command line.
    if [[ -n ${_JAVA_OPTIONS:-} ]]; then _JAVA_OPTIONS+=" -Xms$most"; fi
  fi
}
