# JVM options that a host sets

Topic: Tools

**Problem.** `JAVA_TOOL_OPTIONS=-XX:+UseG1GC` stopped even `viewq --version`, since the launcher names a collector too and the JVM refuses two. Others of the kind:

| the host sets | what broke | now |
|---|---|---|
| A collector, also in an options file | Every command | The last one given replaces ours |
| `-Xms` above the `-Xmx384m` of `backup`, or above an `-Xmx` in another variable | That command | Ours is an ergonomic limit, and the initial heap is capped at the largest |
| `-Xshare` or a shared archive | Short commands, after `viewq warm-up` | The cache is left out |
| A JMX or debugger's port | Any second JVM: `viewq status` beside a node, or the nodes of `viewq up` | Only `viewq node` keeps it |
| `-verbose:gc` | Results on standard output | Only `viewq node` keeps it |
| `-Dhttp.proxyHost` | Requests to nodes went to the web proxy | They go directly, as the native ones always did |
| Anything in `JDK_JAVA_OPTIONS` | The nodes of `demo` and `bench` lost it | Ours are appended |

**Not chosen: ignoring the host's variables.** Containers set the heap and trust stores there, and released versions obey them.

**Not chosen: moving all options to the command line,** where their order would be ours to choose. A trust store's password would show in `ps`.

**Not chosen: `-XX:+IgnoreUnrecognizedVMOptions`** for options that JDK 25 has dropped. It would also hide a misspelt one, and the JVM's own message names the option.
