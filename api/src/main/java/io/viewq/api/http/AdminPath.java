package io.viewq.api.http;

import io.viewq.cluster.security.Permission;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The paths that hand out whole groups or change a node or the cluster, with who may use each. Any
 * node may have missed a revocation, so each also says who has the last word on the token.
 */
enum AdminPath {
  BACKUP("v1/node/backup/*", Permission.BACK_UP, Judge.ITS_WORK),
  CHUNKS("v1/node/chunks/*", Permission.BACK_UP, Judge.ITS_WORK),
  BACKED_UP("v1/node/backed-up", Permission.BACK_UP, Judge.DIRECTORY_OR_A_GROUP),
  GAP("v1/node/gap", Permission.BACK_UP, Judge.ITS_WORK),
  LEFT_OUT("v1/node/left-out", Permission.BACK_UP, Judge.DIRECTORY_OR_A_GROUP),
  CHANGES("v1/cluster/changes", Permission.ADMINISTER, Judge.ITS_WORK),
  RECOVER("v1/node/recover", Permission.ADMINISTER, Judge.ITS_WORK),
  DISCARD("v1/node/forgotten/discard", Permission.ADMINISTER, Judge.DIRECTORY),
  RECOVER_DIRECTORY("v1/node/directory/recover", Permission.ADMINISTER, Judge.THIS_NODE),
  FOUND_DIRECTORY("v1/node/directory/found", Permission.ADMINISTER, Judge.THIS_NODE);

  enum Judge {
    /** The work takes the token to a group or to the directory, which does nothing without it. */
    ITS_WORK,
    /** The directory is asked first. */
    DIRECTORY,
    /** So is a group of this node, and the first answer counts. A site that is cut off has one. */
    DIRECTORY_OR_A_GROUP,
    /** It has an effect only while there is no directory, and so nobody else to ask. */
    THIS_NODE
  }

  /** A star stands for any last part. */
  final String pattern;

  final Permission needed;
  final Judge judge;

  AdminPath(String pattern, Permission needed, Judge judge) {
    this.pattern = pattern;
    this.needed = needed;
    this.judge = judge;
  }

  static Optional<AdminPath> of(List<String> path) {
    return Stream.of(values()).filter(it -> it.matches(path)).findAny();
  }

  private boolean matches(List<String> path) {
    return (pattern.endsWith("/*") && !path.isEmpty())
        ? pattern.equals(String.join("/", path.subList(0, path.size() - 1)) + "/*")
        : pattern.equals(String.join("/", path));
  }
}
