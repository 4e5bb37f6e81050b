# Moving copies off nearly full stores

## The problem

`TestFullStoresRaiseAnAlertAndCostNoTries` fills three stores of 10 MB, removes a task, lets a second finish, and wants the check to pass. It failed once in 30 to 150 runs on a busy machine, and once in 72 here.
The stores ended with 23, 23 and 4 of the 50 copies. The alarm was true: an upload needs room on two stores, so the third's was of no use, and stayed so until somebody removed more.
An operator meets the same state by following the alert's advice, and adding one store to full ones.
