# A copy of a cluster's folder ran on the original's data

**Showed.** What was deleted after `cluster up --dir COPY` was gone from the original.

**Cause.** `cluster.json` holds absolute paths, which were believed wherever it was found.

**Fix.** Every `cluster` command refuses a folder that is not the one in which the cluster was made. Rewriting the paths would not do: the copy also has the original's ports and secret, so their nodes would join up.

**Test.** `a_copy_of_a_clusters_folder_leaves_the_original_alone`.

**Cost.** A backup runs only once it is put back in its place.
