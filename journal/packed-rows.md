# Packed rows

The model in [experiments/packedrows](../experiments/packedrows) compares layouts of rows on FoundationDB. Its runs are in progress.
